# A coordinator that was cut off only from its peers kept its readers for 30 s

Rank 3, fixed.

A known issue, reproduced in a check by a model. The reader got `stalled` after 30 s, though the other two
coordinators could have served it at once.

**Cause.** A coordinator learned that a peer could serve only from that peer.

**Fix.** A roll call says whether its sender is serving, and a worker's answer says whether any other coordinator is. One
that has no majority and hears that sends its readers away after 3 s. If nobody serves, readers still wait.

**Cost.** A byte in each of those messages.

**Tests.** `Liveness.WorkersTellACoordinatorThatIsCutOffFromItsPeersWhetherOneOfThemServes` and
`Condition.WithoutAMajorityItIsCutOffOnlyIfOthersMayBeServing`.
