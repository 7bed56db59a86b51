# A template's date depends on the day and on the kind of `Idempotency-Key`

Rank 2, open.

A review of the manual, by a model, found that it promised one answer for one prompt and seed, while Granite's template
tells the date. That much is the model's own format, and the manual now says that the promise is about the prompt's
tokens.

What remains is that a key which is not a version 7 UUID makes the date `unknown`. Attempts with one key can race at two
coordinators, on either side of midnight, and must make one prompt without consulting each other. Today's date would
then start two streams for one key, which is worse. A vote before the prompt is made would mend it, and was not tried.

Test, expected to fail: `test_a_template_gets_the_date_whatever_the_kind_of_key` in `tests/trained/test_chat_fields.py`.
