# A gateway could act as any user or admin, and have a request saved that aborts nodes

Rank 1, fixed.

This was a known limit, which a model's review of the documents listed. It was reproduced with an unchanged gateway that had a
keys file of its own: with a forged key it read and erased a user's stream, and drained a worker. The bad requests were
shown in unit tests only, since no unchanged program sends one.

**Cause.** Coordinators took a gateway's word for a request's owner and for its soundness.

**Fix.** A gateway must wrap each message about a stream or a node with its client's key. The coordinator's `Gatekeeper`
looks the key up in its own file, and checks the owner, or that the key is an admin's. A gateway has only hashes, so it
cannot make a key up.

A coordinator checks each request against all that the parser ensures, before saving it and again before computing it. A
saved one that fails is cancelled. An API lane checks a request, and its presentation, before wording it.

Links now carry frames of up to 256 MiB, and at first a gateway's were checked against its 16 MiB only once they were whole.
A model's review of the tests found that. They are refused by their header again.

**What is no fault.** Whoever controls a gateway can use the keys that clients send to it, past their limits. Its secret still
shows the status, and lets its holder load a coordinator with questions. That is a node that lies, which the guarantees exclude.
A second count at the gate would refuse honest gateways: a grant can be used as late as `deadline_s`, and a request that found no room is given back and sent again.
A fix is possible, with grants that counters sign for each stream, but it is not built. Gateways of 0.13.0 send none, so it could bind only in a release that no longer rolls with them.

**Cost.** Each request through a gateway costs the control lane a `stat`, a hash and a second decoding. A new key works at
a gateway only once a coordinator has it too.

**Tests.** `test_a_gateway_acts_only_for_keys_that_the_coordinators_know`,
`ApiBounds.AGatewaysRequestPassesOnlyWithAKeyThatMayMakeIt`, `ApiBounds.RefusesToWordASavedRequestThatNoParserMade`, and
`SavesNoRequestThatTheParserWouldRefuse` and `CancelsASavedRequestThatCannotBeComputed` of `CoordinatorBounds`.
`LimitedKeyAtTheGate.IsNotCountedASecondTime` asserts that the gate leaves the limits to the gateway.
