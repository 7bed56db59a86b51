# In a change of cut, `group remove` never ended if the model's path was spelt otherwise

Rank 2, fixed.

A tester of upkeep, a model, found it on real processes. With a slash at the end of one path, it waited for the new group's streams to end.

**Cause.** It told models apart by their paths as written.

**Fix.** Whether workers are a model's last goes by the fingerprints that the groups run. Paths [get one
spelling](group-commands-tell-folders-apart-by-spelling.md) too.

**Test.** `GroupChecks.WorkersAreTheLastUnlessOthersThatRunHaveTheirFingerprint`.
