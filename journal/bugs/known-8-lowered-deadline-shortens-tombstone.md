# Lowering `deadline_s` let an ended stream run again

Rank 1, fixed.

It was known, and a check by a model showed it with a replaced disk and a coordinator that had missed the
cancel.

A member that inherited a tombstone guessed the stream's deadline from its own setting.

It now inherits an erasure, which carries the time until which it must be kept. A fetch of a record that has just
expired returns that erasure, so nobody catches up with neither.

Test: `Expiry.AWipedMemberWithAShorterDeadlineRemembersAnEndingForAsLongAsAnyCopyLasts`.

That check's script declares a coordinator lost beside a wiped disk, which now takes `--accept-loss`. With that flag it passes.
