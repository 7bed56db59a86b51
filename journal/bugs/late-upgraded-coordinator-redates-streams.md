# A coordinator that was upgraded late gave old streams other lifetimes

Rank 1, fixed.

A check by a model found it in the first version of store format 3, which was never released. With a
lower `retention_s` the late member deleted live streams on its peers, and with a higher one it brought an erased stream
back.

Each member fixed the old records' retention from its own setting at its own first start.

Heartbeats now carry that value. The first majority takes the longest among them, and a later member takes theirs before
they count it as alive. A restore had [the same mistake](restore-redates-streams-of-old-backup.md).

Test: `Formats/Upgrade.AMemberThatComesLate*` and `Formats/Upgrade.MembersThatStartTogetherTakeTheLongestRetention`.
