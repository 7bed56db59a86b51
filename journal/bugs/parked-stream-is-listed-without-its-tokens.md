# `moehub streams` shows no tokens for a parked stream after a restart

Rank 3, open.

**Found by** a tester, a model. A stream with 67 tokens was listed as "0 of 20000" after a rolling restart.

**Cause.** The list has the tokens that this process knows a majority to hold, which begins at 0 until the stream is read.

**Not tried.** List the longest of the group's copies.

**Test.** `test_a_parked_streams_tokens_are_listed_after_a_restart` is expected to fail.
