# One flipped bit in a key's name let it read and delete another user's streams

Rank 1, fixed.

**Found by** an independent tester, a model.

**Showed** `[keys.user1]` became `[keys.user3]` in a running node's file. The first user's key read the other's stream, and
deleted it.

**Cause** Nothing compared a table's name with the one that its hash was issued to, in a whole file or a salvaged one. The first
test of flipped bits checked only what the right copy then grants.

**Fix** A table whose hash is under another name in `[issued]` is left out. A file without that table has nothing to compare with.

**Cost** A key whose table was renamed by hand stops working until its line in `[issued]` is renamed too.

**Test** `KeyFacts.NoBitGivesAKeyAnotherName`.
