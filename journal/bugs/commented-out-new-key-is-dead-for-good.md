# A new key whose table was commented out in one copy was refused for good

Rank 3, fixed.

**Found by** an independent tester, a model.

**Showed** After the right file was pushed, every coordinator said that the name had belonged to another key.

**Cause** The hash of a table that is set aside was spared, but its name was still taken for a former one.

**Fix** The name is spared too.

**Cost** None.

**Test** `KeyFacts.ANewKeyWorksOnceItsTableIsMended`.
