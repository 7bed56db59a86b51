# The example client died with its coordinator unless the SDK was recent

Rank 2, fixed.

A check by a model ran it with `openai` 2.54.0. Older SDKs let their HTTP library's errors through in the
middle of a stream, and the example caught only the SDK's own.

It now treats any other error from reading the stream as a broken connection.

Test: `test_the_example_resumes_with_an_sdk_that_lets_transport_errors_through` in `tests/cluster/openai_api/test_api_sdk.py`,
which makes the pinned SDK behave so.
