# A removed group answered for the next group with its number

Rank 1, fixed.

**Found by** an independent tester, a model, on real processes. A removed group's nodes were left running, and `group add` gave their names to other hosts. At a gateway, about half the reads and `DELETE`s of the new group's streams got 404. 0.13.0 has it too.

**Cause.** `set_directory` broke a node's links only if two successive cluster files gave it different hosts. A name that was absent in between kept its links to the old machine.

**Fix.** The network remembers each name's last host, even after its removal. That holds for workers too. A change of port alone still breaks no link.

**Cost.** One host name in memory for each node that was ever listed.

**Test.** `NetworkTest.ARemovedMachineLosesItsLinksWhenAnotherGetsItsName`.
