# `moehub batch` deleted a whole last answer that had no line feed

Rank 1, fixed.

A tester of schemas and batch files, a model, found it on real processes. After an edit that left no final line feed, a rerun replaced the last answer
and charged it again.

**Cause.** A last line was taken for cut short by how it began.

**Fix.** It is parsed first. A whole one stays, and gets its line feed.

**Test.** `test_a_whole_last_answer_without_a_line_feed_is_kept`.
