# `moehub batch` passed off old answers for new requests

Rank 1, fixed.

A tester of schemas and batch files, a model, found it on real processes. A new input with the same ids was reported done, with the last batch's
answers.

**Cause.** Lines were matched by `custom_id` alone.

**Fix.** A line's `id` ends in a hash of its `url` and body, and the command stops at one that differs. Lines that 0.12.0 wrote have none, and are
believed.

**Test.** `test_an_answer_to_another_body_is_not_passed_off`.
