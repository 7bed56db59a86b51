# GLM's string argument `3.10` reached the client as a number

Rank 1, fixed.

The testers of clients and of assumptions, both models, gave a parameter types such as `str | list[str]`. GLM writes a
string with no quotes, and whatever parsed as JSON stood as JSON unless the root's `properties` allowed only a string or
null.

`text/parameter_types.cc` now saves each parameter's set of types, and one for unnamed parameters, through `$ref`,
`allOf`, `anyOf` and `oneOf`. A value stands as JSON only if its type is in the set, or a string is not. The types under
`allOf` were also united instead of intersected. A strict tool needs no sets, since its grammar has other values written
as JSON.

It costs a few saved bytes for each parameter. The new reading does not wait for store format 6. It differs from the old
only where that was wrong, so the worst that a node of 0.12.0 can do with such a stream is to show its old bug. Waiting
would have kept the bug in every cluster at format 5.

Test: `test_a_glm_value_is_a_string_unless_its_schema_allows_its_type` in `tests/trained/test_answer_forms.py`.
