# One saved request aborted every coordinator, again after each restart

Rank 1, fixed.

A check by a model found it. With `max_body_kib` at 16,384, a `previous_response_id` with 16 MiB of letters
before the id was saved. Its tokens took the record past a link's largest frame, and each node that sent it aborted.

**Cause.** An id could have any prefix, nothing bounded a saved request, and `append_frame` asserted a size that input
decided.

**Fix.** An id's prefix may be as long as `chatcmpl-`. A request that would take more than 13 MiB to save gets 413, and a
coordinator checks that again. For records that are on a disk already, a link carries a frame of up to 256 MiB, and its
queue's limit leaves out its largest message. A larger message breaks the link, and aborts nothing.

The same setting let `/tokenize` take 250 times its body in memory, which the runs for another bug showed. Its text is now
limited to 4 MiB.

**Cost.** Longer texts must be tokenized in parts. Requests of 13 to 16 MiB as saved, which only turns that a template drops can reach, are refused.

**Tests.** `test_a_request_too_large_to_save_is_refused`, `NetworkTest.CarriesOneMessageThatIsLargerThanTheQueue` and
`CoordinatorBounds.SavesNoRequestThatTheParserWouldRefuse`.
