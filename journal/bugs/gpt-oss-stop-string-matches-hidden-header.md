# With gpt-oss, a stop string matched the hidden headers

Rank 1, fixed.

The testers of clients and of assumptions, both models, sent `stop: "assistant"` and got an empty answer. Stop strings
were matched in all tokens' bytes, headers included, and across messages.

A request with stop strings now saves the tokens that bound a header, so that the hub, the API and the reference skip
headers alike, and begin afresh at each. Skipping everything up to `<|message|>` was the first idea, but a header that
never gets a body is shown as text, and a stop string must match there. The other families' tags are still matched,
since clients stop at `</tool_call>` on purpose.

A hub of 0.12.0 would end such a stream at another token. So the rule is used only once every group has store format 6,
and until then a stop string that can match a header's own words gets a 503. The stream is marked so that a gateway of
0.12.0 refuses to read it. Matching costs a comparison more for each byte.

With that check the tester's script at first got the 503: a coordinator's API lanes learnt its own format only with the
roll call, 0.2 s after it began to serve. They are now told at once.

Tests: `test_a_stop_string_skips_gpt_oss_headers` in `tests/trained/test_answer_forms.py`,
`AStopStringMatchesOnlyWhatIsSaidWithinOneMessage`, and `tests/unit/api/store_format_test.cc`.
