# Six megabytes of requests took four gigabytes, and stopped other users

Rank 1, fixed.

A check by a model found it, with 200 requests of 32,000 characters and `n` = 100.

**Cause.** Each choice has its own copy of the prompt, and only the body's bytes were counted. Parsed requests piled up in
front of the lane, and then went to the control lane, the gateway's link and the peers' links all at once.

**Fix.** Each step has a bound.

- At most four parsed requests of each queue wait for their lanes.
- A request takes its key's share of `max_readers_mib` for all its choices before any is submitted, or gets 429.
- An API lane holds large requests back while its link is busy (`api/lane/outbox.h`).
- A coordinator saves at most 8 MiB of new requests at once.

Sharing one prompt between the choices was not tried, since each record needs its own anyway.

**Cost.** A key's open requests and answers are limited to 512 MiB on each node by default.

**Tests.** `test_many_choices_take_only_their_keys_share` and
`CoordinatorBounds.SavesOnlySoManyBytesOfNewRequestsAtOnce`.
