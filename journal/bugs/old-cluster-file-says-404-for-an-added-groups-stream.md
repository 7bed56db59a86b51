# A node whose file lacked a group said "gone" and "erased" for it

Rank 1, fixed.

**Found by** two models, which checked clients' histories and tested changes of groups.

**Seen.** A push missed one coordinator when group 1 was added. Once group 1 had been silent for 5 s, or just after its own start, it gave 404 for that group's streams, and 200 for a `DELETE` whose follow-up lived on there.

**Cause.** The table of groups was the node's file plus five seconds of gossip. Silence counted as removal, and nothing waited for the first gossip.

**Fix.** Which groups exist is saved. Each group's ledger holds a census (`Census`, `CensusKeeper`), which listings, news and searches add to, and only a command takes from. A table says when a majority last vouched for it. An erasure, the saving of a key, and a 404 for an unknown group's id need that to be within a second of the request. Reading it once at the start would not do for a node that thaws.

| Option for removal | Why not |
|---|---|
| A majority's files cease to list it | Old files that are pushed by mistake look the same, and a lost group's keys need the operator's word anyway |
| The hand-over of its usage | That also carries groups removed earlier, whose numbers may be in use again |
| Fresh news always overrules a removal | The manual stops a group only after removing it. So a removal names the group's birth, and only another birth overrules it |

**Cost.** A few commits for each change of groups. A lone group's control lane now sends its API lanes a table four times a second. A group that is deleted from the file by hand needs `moehub group forget`.

**A group of which nobody had heard.** That first fix left a group giving 404 for another, if its files had never listed that one and it had been cut off from it since its start. We called that a limit, since the old group
holds the same bytes and gets the same messages as in a cluster without the new one. But the argument looked only at the old group. The new one knows, and now takes no stream until a majority of every other has saved it (`Introductions`).
It then waits a second more, until every list of groups that lacks it has lapsed. It saves the generation in which it was welcomed, so a restart needs nobody, and a group that returns after its removal is introduced again.

| Option | Why not |
|---|---|
| Read the welcome from gossip | A census in gossip need not be saved, and telling what each group has saved grows with the square of their number |
| Spare the groups that a cluster began with | A silent group of the same file looks like one whose file is older |
| Ask also for groups that 0.14.0 began | Their peers cannot answer until they are upgraded, so the roll would stop. They count as welcomed |

**Its cost.** A cluster of several groups first serves about 1.5 s later, and only once every group has a majority. A group that is added, or returns, waits while any other is down and not forgotten, or runs only 0.14.0. There are two new messages and one new row.
A group that loses a majority of its disks forgets its census too, and then has only its file until it hears from the others.

**Tests.** `test_a_silent_group_is_not_taken_for_gone_even_after_a_restart`, `test_a_new_group_takes_no_stream_until_the_others_have_saved_that_it_exists` and `RelayTest.NoKeyIsSavedAndNoIdIsUnknownWhileTheListOfGroupsIsOld`.
`moehub_sim --changing-groups` now adds groups that go unheard. Other seeds with several groups begin their faults 2 s later, and demand that all are welcomed before they cut the groups apart for good.
