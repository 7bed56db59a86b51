# With `instructions`, a response dropped a `name` that would have changed the prompt

Rank 3, fixed.

Found in a check by a model. It was a gap in [the test for such details](response-refuses-name-that-template-never-reads.md).

**Cause.** That test rendered the turns without the instructions, and before truncation.

**Fix.** It renders the same turns as the prompt does.

**Test.** A case of `test_what_would_be_dropped_is_refused_by_name`, in `tests/trained/test_chat_fields.py`.
