# Two namespaced or custom tools with one name were accepted

Rank 3, fixed in 0.15.0.

**Found by** a tester, a model, on real processes.

**How it showed.** They got 200, though the manual promised a 400, and the client could not tell which was called.

**Cause.** A repeated name was refused only if the two tools had different forms.

**Fix.** It is refused unless both are plain functions.

**Tests.** `FormedToolsTest.RefusesWhatIsUnclear`.
