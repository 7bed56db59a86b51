# A spare in a holder's rack was never given back

Rank 3, fixed.

**Found in** a check by a model. The group kept it after its worker had returned, so another group got no spare.

**Cause.** A spare was dismissed when its parts had one copy more than needed. Copies count by machine, and this spare added none.

**Fix.** The proposer counts the machines that hold each part without the spare, as it does before any drop.

**Test.** `Recovery.ASpareInAHoldersRackIsGivenBack`.
