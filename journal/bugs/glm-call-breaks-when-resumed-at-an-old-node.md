# During an upgrade, a GLM stream that was resumed at 0.12.0 gave a broken call

Rank 2, fixed.

The tester of these fixes, a model, had GLM mention `<tool_call>` before a real call, and resumed at an old node. The
[new reading of calls](call-gets-empty-arguments-that-the-model-never-meant.md) was thought safe without store format 6,
since an old node would only show its old bug. But where it finds other items, a resumed answer is neither release's.

GLM's and gpt-oss's answers now keep the old reading until every group has format 6. It costs a decoding of
each new request's presentation.

Gateways are upgraded last, and coordinators do not know which exist. So a stream with the new reading is saved in a form that a gateway of 0.12.0
refuses with 503. Nobody knows at its start whether it will have a malformed call, so that is every GLM stream with tools and every gpt-oss chat or response that
another node began after the format rose. Its own streams it still serves.

A lead said that `stop: "."` wrongly gets 503 from gpt-oss in format 5. It is right: that format would stop inside `to=functions.`.

Tests: `test_a_malformed_call_is_read_as_it_began_or_not_at_all` in `tests/trained/test_answers_in_an_upgrade.py`, and
`GlmsAnswersKeepTheReleasedItemsUntilEveryGroupHasTheNewerOne` in `tests/unit/api/store_format_test.cc`.
