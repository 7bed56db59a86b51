# A template's date is `unknown` with most kinds of `Idempotency-Key`

Rank 2, fixed.

A review of the manual, by a model, found that Granite's template tells the date, and that a key which is not a version 7 UUID made it `unknown`.

**Cause.** A keyed stream's id is a hash of its prompt, and such a key has no time. With today's date, attempts on either side of midnight would start two streams.

**Tried once, and undone.** The id and the seed came from the prompt with `unknown`, each attempt saved a prompt with its own date, and
[the vote that chooses `created`](known-24-created-is-zero-for-other-keys.md) chose one. But an id then no longer fixed its tokens. If a snapshot from before the stream was put back
while its only other holder was away, a retry after midnight got another answer, under an id that named caches and checkpoints.

**Fix.** The same, with those holes closed:

- Caches and checkpoints are named by the prompt too.
- A request with such a date is created only if a majority of current members lacks it. A member with an old disk is not current while the holder is away.
- The vote on it needs current members too. This was not foreseen: a snapshot may hold an attempt that later lost, and its member could have that chosen without creating anything.

**The price.** After a restart with a peer away, such requests get 503 until the peer returns or is declared lost. Falling back to `unknown` there would open the hole again.
The rule could be waived when no live attempt can have another prompt, which for a date is 22 hours of the day. That was left out: it would rest on every gateway's clock, and on no attempt of 0.9.0 being alive.

**Tests.** `test_a_template_gets_the_date_whatever_the_kind_of_key`, and `tests/trained/test_dated_prompts.py` on real processes. Each of the two rules has a test among `DatedAttempts` that fails without it.
