# A cancel of a key's first stream ended its second

Rank 2, fixed.

A check by a model found it. A coordinator alone saved a cancel of a keyed stream, and its machine was then suspended. The stream
expired, the key was used again, and when the machine woke, the second stream ended as `cancelled`.

Copies and ballots were tested for being of another stream of the same key, but reports were not. One gave the old copy the second
stream's times, and its vote then passed for the second stream's.

Unit tests showed two more forms. The old copy's reports counted as saves of the second stream's tokens. And a token that the woken
machine computed for the first stream was added to the second, although their prompts can differ in a chat's date.

Every report and every run of tokens of a keyed record now carries its times. A member ignores one of another stream, and fetches that
stream if it is the later one.

Cost: 24 more bytes in each run and in each report in mid-answer, for streams with a key or from a gateway, and one more byte in any other run.

Test: `tests/unit/streams/reused_key_test.cc`.
