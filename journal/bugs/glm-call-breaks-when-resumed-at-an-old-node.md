# During an upgrade, a GLM stream that was resumed at 0.12.0 gave a broken call

Rank 2, partly fixed.

The tester of these fixes, a model, had GLM mention `<tool_call>` before a real call, and resumed at an old node. The
[new reading of calls](call-gets-empty-arguments-that-the-model-never-meant.md) was thought safe without store format 6,
since an old node would only show its old bug. But where it finds other items, a resumed answer is neither release's.

GLM's and gpt-oss's answers now keep the old reading until every group has format 6. Until then it costs a decoding of
each new request's presentation. A gateway of 0.12.0 can still misread such a stream if another node began it after the
format rose, and can lose the comma before text that follows Granite's list.

That gateway could be made to refuse the stream. But nobody knows at its start whether it will have a malformed call, so every GLM
stream with tools would fail there. Coordinators do not know which gateways exist, so they cannot wait for the last one either.

A lead said that `stop: "."` wrongly gets 503 from gpt-oss in format 5. It is right: that format would stop inside `to=functions.`.

Test: `GlmsAnswersKeepTheReleasedItemsUntilEveryGroupHasTheNewerOne` in `tests/unit/api/store_format_test.cc`.
