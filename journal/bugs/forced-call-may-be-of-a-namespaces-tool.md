# Forcing a function also allowed a namespace's tool of that name

Rank 3, fixed in 0.15.0.

**Found by** a tester, a model, by reading.

**How it showed.** With `f` and a namespace that also has an `f`, the forced call could be of either.

**Cause.** A choice names no namespace, so it matched all.

**Fix.** It means the tool in no namespace, if there is one.

**Tests.** `FormedToolsTest.AChoiceMeansTheToolInNoNamespaceIfThereIsOne`.
