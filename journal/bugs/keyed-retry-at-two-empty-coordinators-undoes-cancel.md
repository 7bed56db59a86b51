# A keyed retry at two empty coordinators undid a cancel, and read an erased stream

Rank 2, fixed.

**Found in** a check by a model. After a restore, or in growing from one coordinator to three, the two empty ones came up first. A retry there ran a cancelled stream to its end, which then overruled the cancel, and answered an erased one.

**Cause.** Two empty disks that no peer remembered took themselves for a new group, and trusted each other with keyed streams. Nothing tells them from one.

**Fix.** An empty disk saves no keyed stream until its member is current, like any other suspect disk. Changing the order of the starts in the manual would have left it to luck.

**Cost.** A new group answers requests with an `Idempotency-Key` with 503 until each coordinator has started once, or the absent one is declared lost with `--accept-loss`. Other requests are served.

**Test.** `CatchUp.TwoEmptyDisksDoNotAnswerAKeyThatTheThirdMayHaveSeen`.
