# After `outcome_unknown`, GET and DELETE said 404, and the stream then appeared

Rank 1, fixed.

A check by a model cut a coordinator off just as it took a request.

A majority that lacked the record said that there was no such stream, but promised nothing. The one member that held it
passed it on later. A `DELETE` that found nothing saved nothing.

A member now says 404 of an id without an erasure once every member lacks it, or else once a majority has saved a denial
that keeps the request out. They then refuse a request for that id that was sent earlier. A `DELETE` that finds nothing
saves an erasure for that id and owner, so a stranger's has no effect.

The cost is a commit for each such 404 while a coordinator is away. A key can have 10,000 saved, and then gets 503.

Test: `Erasing.NobodyDeniesARequestThatAnAbsentMemberMayHold`, `Erasing.ADenialOutlastsTheAbsenceAndALostDisk`,
`Erasing.ReachesARequestThatOnlyAnAbsentMemberHolds` and `Erasing.AStrangerCannotEraseAStreamBeforeItIsSeen`.
