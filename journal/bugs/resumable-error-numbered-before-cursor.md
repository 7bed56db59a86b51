# A response's resumable error could have too low a `sequence_number`

Rank 2, fixed.

A review by a model found it by reading. If a response was resumed with `from=N` at a coordinator that had
fewer tokens, an error took its number from those tokens. A client that resumed after that number would have got tokens
twice.

The number is now at least that of the client's last token.

Test: `tests/unit/api/response_errors_test.cc`.
