# A node whose file lacked a group said "gone" and "erased" for it

Rank 1, fixed but for a limit.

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

**The limit.** A group cannot know of one that none of its coordinators' files has ever listed, and from which it has been cut off, with all that know of it, since that one's start.
It holds the same bytes, and gets the same messages, as in a cluster that has no such group. A 503 there would be a 503 for every mistyped id in every cluster, and no `DELETE` could ever be confirmed. So it gives 404 until it hears of the group.

**Test.** `test_a_silent_group_is_not_taken_for_gone_even_after_a_restart`, `RelayTest.NoKeyIsSavedAndNoIdIsUnknownWhileTheListOfGroupsIsOld`, and `moehub_sim --changing-groups`. `test_a_group_of_which_nobody_has_heard_looks_like_none_until_it_is_heard` asserts the limit.
