# Over a slow uplink a batch got no request through

Rank 2, partly fixed.

**Found by** a tester, a model, with 520 lines of 150 KB over a relay of 10 Mbit/s. None was done after 100 s.

**Cause.** 512 uploads shared the link, so each took over `request_timeout_s`. All got 408, and all were sent again together.

**Fix.** A 408 leaves a quarter as many under way. Halving took two timeouts to get the first answer. Limiting the writes in progress would not do, since sockets and relays take a whole body at once.

Every fourth answer lets one more be under way again. The first version never did, and a second tester, a model, showed that three stalled uploads then took 64 streams to 1 for good.

The tester's batch needs 63 s of the link. It now gets through, but only 402 of its 520 lines within the script's 100 s, since the first 30 s are lost.

**What else is open** is of rank 3. A line that is over the body's limit gets its 413 while it is still being written. On a slow link the command sees only a broken pipe, and sends it again until `--patience` ends.

**Tests.** `test_uploads_that_time_out_together_are_thinned_out` and `test_a_batch_regains_its_pace_after_uploads_that_stalled`. `test_a_refusal_that_comes_during_the_upload_is_recorded` is expected to fail.
