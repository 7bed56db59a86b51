# What groups keep for each other

A tester, a model, found that a restore and a removal each looked at one group alone. The options below were compared by reading, and only those in bold were built.

## Erasures after a restore

Every group saves the erasure of an owner and of a source's follow-ups. A restored group did not ask for them.

| Option | Why not, or why |
|---|---|
| The manual's block reads every group's logs | Logs rotate, and the disks know better |
| `moehub restore` asks the other groups | It must go on when they are down, and would then never learn |
| These erasures spread between groups all the time | A `DELETE` that is under way would race with its own echo, to serve a rare event |
| Only reads wait, by a flag in the coordinator's condition | A peer can fetch a restored stream before it has the flag |
| **The member stays restored until it has asked** | That state already shows nothing and gives peers nothing. But the member serves no new stream either |

My first guess was that all groups share one cut-off. Each has its own, by its own clocks. So a recalled date is moved by the least difference of clocks that the round trip proves.
An erasure of follow-ups is narrowed to what came before it, since a group that came back empty may have served the source's key again.

The restore saves a row of kind 32 for that member: the restore's time, its streams' last expiry, and the time of the last restore that has been checked.

## Counts from before a removal

A group that comes back may hold any part of what it handed over: all after a switch back, some with an old folder or backup, none with empty folders.

| Option | Why not, or why |
|---|---|
| Refuse the old folder | Its peers merge from it before it has heard of the removal |
| Save the difference from the hand-over when the group comes back | A fuller old disk that comes later would count twice |
| Report only the new counts | A coordinator's counts would fall |
| **Begin an era at the removal's time, and report the earlier eras' sum too** | Every member comes to the same era without a vote, and old rows may come at any time |

A row of kind 4, `removal TIME`, marks each such era. `moehub usage` cuts the live counts there, and names each later part by that time.

## Spreading removed groups' counts

Gossip could carry the rows, but there is one for each key and removed group. So a coordinator sends a digest to those that gossip with it, every 2 s, and gets pages only if theirs differs.
