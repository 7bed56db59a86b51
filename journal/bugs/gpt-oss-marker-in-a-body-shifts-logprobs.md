# A marker inside a gpt-oss body shifted a response's logprobs

Rank 3, fixed.

The tester of these fixes, a model, had the model write `<|message|>` within a body. The reader ignored it without
counting its bytes, so [the new scores](response-logprobs-are-not-its-messages-tokens.md) were those of earlier tokens.
It now counts them.

Test: `AMarkerWithinABodyShiftsNoScore` in `tests/unit/api/answer_forms_test.cc`.

A marker between the bytes of one character also lost the score of its first bytes. `AMarkerWithinACharacterLosesNoScore` shows
that. In 900 random answers the other mismatches that were read had a token that wrote both a header's end and text, which is listed whole.
