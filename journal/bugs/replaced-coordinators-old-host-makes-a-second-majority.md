# A replaced coordinator's old machine made a second majority

Rank 1, fixed.

**Found by** a tester of the operator's tools, a model, as a lead. It was then shown on real processes.

**How it showed.** c2's machine died and was replaced. c1 and the new c2 saved an erasure while c0 was down. Then the old machine booted, and it and c0 served the erased stream.

**Cause.** A node was known only by its name, wherever it called from. The manual said to disable the old unit, which cannot be done on a dead host. A replaced worker's old machine likewise took over its successor's links.

**Fix.** A hello has its sender's IP address, and is refused if the acceptor's cluster file leads to another. Refusing every such difference would cut off nodes behind a proxy.
So the acceptor calls the listed address, and also accepts the one that answers there. A node also breaks its links to any peer whose host changes in its file.

**On the way.** The first fix compared hosts as the files spell them, and only when a link opened. A tester, a model, got past it with a host name that moved to the new machine, and with an old worker that booted before the push.

**Cost.** A node that missed the push refuses the new machine until it gets the file. A node behind a proxy loses its first link to each peer. A host name is looked up for links in both directions.

**Older releases.** An old machine that ran 0.13.0 or earlier told no address, and was accepted so that an upgrade could roll. That [went with the older releases](../one-release-back.md): their protocol is refused, and a hello without an address gets no exception.

**Tests.** `test_a_replaced_coordinator_makes_no_second_majority`, also with an old machine that runs 0.13.1, `NetworkTest.AReplacedMachineDoesNotSpeakForItsSuccessor`, `AMachineLosesItsLinksWhenItIsReplaced` and `ANodeBehindAProxyIsCalledBackAndThenAccepted`.
