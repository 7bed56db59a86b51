# `created` is 0 when the `Idempotency-Key` is not a version 7 UUID

Rank 2, open.

The history tester, a model, got 1970 from all three APIs with a version 4 UUID, the usual kind of key.

A stream must have one `created` on every read. Attempts with one key can be saved by two coordinators at once, with no
vote, and each is acknowledged before the copies meet. Any time that a coordinator stamps can therefore be shown and
later replaced, whether copies merge by the earliest or the latest. That would trade a documented 0 for an answer that
changes. A sound fix needs a vote before each such acknowledgement, and was not tried. The example client now sends a
version 7 UUID.

Test, expected to fail: `test_created_is_the_real_time_with_any_key` in `tests/cluster/test_stated_limits.py`.
