# A batch with `store: false` that stayed stopped for a minute was charged twice

Rank 1, fixed.

A tester of schemas and batch files, a model, found it on real processes. Five requests counted as ten.

**Cause.** Their streams expired 60 s after they ended, unread.

**Fix.** The command has them stored, and erases each a minute after its line is written, or at the end. Erasing at once would lose the lines that an
editor drops.

**Cost.** A `DELETE` for each. The streams of a batch that is stopped stay for `retention_s`, and a response says `store: true`.

**Test.** `test_an_unstored_stream_is_kept_until_its_line_is_written`.
