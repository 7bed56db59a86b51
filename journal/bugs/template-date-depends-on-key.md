# A template's date is `unknown` with most kinds of `Idempotency-Key`

Rank 2, open.

A review of the manual, by a model, found that it promised one answer for one prompt and seed, while Granite's template
tells the date. That much is the model's own format, and the manual now says that the promise is about the prompt's
tokens. But a key that is not a version 7 UUID makes the date `unknown`.

**Cause.** A keyed stream's id is a hash of its prompt, and such a key has no time. With today's date, attempts on either side of midnight would start two streams.

**Tried, and undone.** The id and the seed came from the prompt with `unknown`, each attempt saved a prompt with its own date, and
[the vote that chooses `created`](known-24-created-is-zero-for-other-keys.md) chose one. That passed its tests. But an id then no longer fixed its tokens, and the simulator
showed where that matters. If a snapshot from before the stream is put back while its only other holder is away, a retry begins it again. Today it
gets the same answer. After midnight it would get another, under an id that names caches and checkpoints on the workers. Those that are left cannot tell that retry from a new request,
so any date that is not in the request has this fault. A documented `unknown` is the lesser one.

**Test.** `test_a_template_gets_the_date_whatever_the_kind_of_key` in `tests/trained/test_chat_fields.py` is expected to fail.
