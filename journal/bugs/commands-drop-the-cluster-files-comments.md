# Commands that edit the cluster file dropped its comments

Rank 3, fixed.

**Found by** a model that listed the manual's limits. The manual admitted it.

**Cause.** `moehub group`, `moehub plan --write` and `moehub up` write the file anew from what they parsed, and the parser keeps no comments. An operator's notes, and nodes that were commented out, were lost.

**Fix.** The one function that writes the file carries each comment over to its key or table. A comment whose key is gone stays with its table, and one whose table is gone goes to the end.
At first every comment went with the next key or table, and a tester, a model, found a setting that was commented out move to another node. One that ends a table now stays there.

**Tests.** `ClusterFileComments.*`, one of which puts comments on random lines.
