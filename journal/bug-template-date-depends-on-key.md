# A template's date was `unknown` with most kinds of `Idempotency-Key`

Rank 2, fixed.

A review of the manual, by a model, found that it promised one answer for one prompt and seed, while Granite's template
tells the date. That much is the model's own format, and the manual now says that the promise is about the prompt's
tokens. But a key that was not a version 7 UUID made the date `unknown`.

**Cause.** A keyed stream's id is a hash of its prompt. Attempts on either side of midnight would have started two streams.

**Fix.** The id and the seed still come from the prompt with `unknown`, so earlier releases' streams are found. The prompt that is saved has the real date, and
[the vote that chooses `created`](bug-known-24-created-is-zero-for-other-keys.md) chooses the prompt with it. If today's date makes a prompt too long for the context,
a retry still joins its stream, and only a new request gets the 400.

**Cost.** Such a chat is rendered and tokenized twice, if its template mentions `strftime_now`.

**Tests.** The last three in `tests/trained/test_chat_fields.py`, and `test_the_date_is_todays_or_the_keys`.
