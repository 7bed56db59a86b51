# One flipped bit in one copy of the keys file revoked a key everywhere

Rank 2, fixed.

**Found by** an independent tester, a model.

**Showed** One digit of a `sha256` changed at one coordinator. All refused the key, also after the right file was pushed.

**Cause** A hash under `[issued]` without a table passed for a deletion, and became a fact. Likewise a flipped digit of a stamp
could outrank a later change, and so give a lost role back.

**Fix** A key counts as deleted only if both its name's table and its hash are gone, and a table with a mistyped hash claims no
name. Stamps [have checksums](hand-edit-at-one-node-undoes-confirmed-limit-at-another.md).

**Cost** A hash that is replaced by hand shuts the old key out only where the file is, until the next `moehub key` edit.

**Test** `KeyFacts.NoBitOfOneCopyChangesWhatTheRightCopyGrants` flips every bit of a file.
