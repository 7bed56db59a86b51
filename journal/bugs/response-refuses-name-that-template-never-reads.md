# A response refused a message's `name` that its template never read

Rank 3, fixed.

Found in a check by a model. No release had this bug: [the fix for dropped fields](chat-fields-silently-dropped.md) brought it in.

**Cause.** The template counted as reading `name` if that word stood anywhere in it, as in `tool_call.name`.

**Fix.** The conversation is rendered with and without such details, and refused only if the two differ. That costs two more renderings, for such requests alone.

**Test.** `test_a_response_takes_a_detail_that_changes_nothing`, in `tests/trained/test_chat_fields.py`.
