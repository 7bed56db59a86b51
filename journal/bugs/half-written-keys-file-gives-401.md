# A keys file that was being written in place gave valid keys a 401

Rank 2, fixed.

Suspected in a check by a model. An editor or `scp` leaves the file half written for a moment. A key in the missing
half got 401, which SDKs do not retry, and if the first half ended with a whole table, its readers were sent away too.
The choice between 401 and 503 was also made from a second look at the file.

A key that vanishes now gets 503 for 0.3 s, and keeps its readers that long, unless the file records its revocation. One
look decides. A write that stalls for longer still gives 401, as it cannot be told from an edit.

Test: `AFileThatIsHalfWrittenCallsNoKeyInvalid` in `tests/unit/api/access_test.cc`.
