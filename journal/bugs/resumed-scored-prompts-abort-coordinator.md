# Resuming scored prompts after a lost majority aborted the coordinator

Rank 1, fixed.

A check by a model found it. Forty completions scored 6,000-token prompts while both peers were frozen. When a
peer returned and the clients resumed, the coordinator aborted on a frame of more than 16 MiB.

**Cause.** A prompt's scores are not held to the run-ahead limit, so each record was up to 1 MiB past its saved words.
The new drive computed those again, and for each word that the record already had, `ReportExchange::append` queued the
record's whole tail. All tails went out as one message.

**Fix.** A word that is computed again is sent again only within 4,096 words of the record's end. Peers fetch a longer
stretch, since the driver's claim shows them the gap. Runs are sent in messages of about 1 MiB. And no size of message
aborts a node any more (see [the large request](large-request-aborts-node.md)).

`DiskReports` and `AskRecords` still have no bound of their own. They have an entry of under 50 bytes for each of at most
200,000 unfinished streams.

**Cost.** None found.

**Test.** `LongRuns` in `tests/unit/streams/long_runs_test.cc`.
