# A keyed retry at a coordinator that lacked the stream moved its deadline

Rank 3, fixed.

A check by a model repeated a request at a cut-off coordinator, and the stream ran past `deadline_s`.

That member made its own record before asking its peers, and merging keeps the later times.

A request whose id may exist is now saved only after a majority has said that it lacks the record, which costs a round
trip. Keeping the earlier times instead would let a stray attempt shorten an acknowledged one. Reports carry a keyed
record's times, so that members agree on them before an ending.

Test: `Expiry.ARetryAtAMemberThatLacksTheRecordKeepsItsDeadline`.
