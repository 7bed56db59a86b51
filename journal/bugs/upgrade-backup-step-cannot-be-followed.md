# The upgrade's first step linked to a backup that 0.7.0 cannot take

Rank 3, fixed.

Found in a check by a model. The block needs `moehub wait` and `moehub restore`, which 0.7.0 lacks, and nothing said how to
go back, for which the new restore is of no use.

The upgrade stops every node anyway, so the step is now a copy of each coordinator's folder, and going back puts those in
place. `moehub wait` no longer says that an older coordinator has not caught up, but that it cannot tell.

That message and its test [went with the older releases](../one-release-back.md). Going back was run with 0.7.0's program, which the tests do not have.
