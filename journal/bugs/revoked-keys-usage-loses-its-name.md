# A revoked key's usage was listed under a hash

Rank 3, fixed.

**Found by** an independent tester, a model.

**Showed** After a revocation, an erasure and a restart, `moehub usage` had no row with the key's name.

**Cause** The ledger learns a name at a reading or an ending, and after a restart the keyring knew only names with a table.

**Fix** It takes the file's revoked names too.

**Cost** None.

**Test** `KeyFacts.ARevokedKeyKeepsItsNameAcrossARestart`.
