# Some fields that would change the answer were ignored

Rank 2, fixed.

The tester of clients, a model, got the same usage with and without `reasoning.context`, `reasoning.mode`,
`prompt_cache_options.prewarm` and a continued message's calls. The lists of what to refuse had not kept up with the
SDK.

Each is now refused but for its neutral value, as are `reasoning.experimental`, a tool's `defer_loading` and
`allowed_callers`, a call's `namespace`, and a `top_logprobs` that contradicts a number in `logprobs`. It costs those
400s.

Test: `tests/trained/test_sdk_fields.py`, which also fails for a field of the SDK's requests that it does not list. Its
lists are model-labelled.
