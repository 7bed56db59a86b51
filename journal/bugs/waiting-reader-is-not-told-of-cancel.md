# A reader that waited for later tokens was not told of a cancel

Rank 2, fixed.

**Found by** the independent check, in one run of the test suite on a loaded machine. One reader of a cancelled stream got another ending than the rest. No release had this.

**Cause.** The [fix for a cursor past a cancelled stream](cursor-past-cancelled-stream-ignored.md) also gave `invalid_value` to a reader whose cursor had been valid when it came.

The test's output was cut short and its record was not kept, so the cause was worked out from the logs and the checker's habits. A real second ending was the first fear. The test now prints every violation in full.

**Fix.** Such a reader gets the stream's ending, as in 0.7.0. One that comes after the ending still gets a 400.

**Test.** `test_a_reader_that_waits_for_later_tokens_is_told_of_the_cancel`.
