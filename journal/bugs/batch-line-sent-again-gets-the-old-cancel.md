# A cancelled batch request could not be sent again

Rank 3, fixed.

A tester of schemas and batch files, a model, found it on real processes. With its line deleted, it got the same 409 at once.

**Cause.** Every run began with the first stream's key.

**Fix.** A file beside the output counts the streams of each request that ended in an error line, and a run goes on from the next. Answers are not
counted, so a line that is lost is not charged again.

**Test.** `test_a_cancelled_request_gets_a_new_stream_once_its_line_is_deleted`.
