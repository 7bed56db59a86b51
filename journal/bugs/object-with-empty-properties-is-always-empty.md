# An open object with `"properties": {}` could only be empty

Rank 3, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** The model's valid `{"city": "Oslo"}` was masked.

**Cause.** A rule that was meant for a tool without parameters held for every object.

**Fix.** It holds only for all of a call's arguments, where anything else would be made up.

**Test.** `test_an_object_that_names_no_properties_may_have_any` in `tests/trained/test_combined_keywords.py`.
