# A `store: false` batch got 404 on its eleventh run with one output

Rank 3, fixed.

**Found by** a tester of the fixes, a model, before the release.

**Cause.** The command [now erases](batch-with-store-false-is-charged-twice.md) such streams, but did not count their keys as spent. Each run tried them all again, and gave up after ten.

**Fix.** A key is noted as spent once its stream is erased.

**Test.** `test_an_unstored_batch_can_be_run_any_number_of_times`.
