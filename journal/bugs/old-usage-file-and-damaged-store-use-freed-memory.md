# A salvage beside an old usage file made a coordinator use freed memory

Rank 2, fixed.

**Found by** an independent tester, a model.

**Showed** After one flipped bit in a store and a restart, `GET /usage` at that coordinator was never answered.

**Cause** `UsageDesk` bound its waiting imports, and removed groups' counts, to parts of the replica that a salvage frees and
makes anew.

**Fix** Each try asks the replica for the part. Every other caller of `Replica::ledger` and `Replica::usage` already did.

**Cost** None.

**Test** `Desk.ItsImportsOutlastASalvage`.
