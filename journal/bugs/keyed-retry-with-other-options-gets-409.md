# A keyed retry that changes no answer can get 409

Rank 3, partly fixed.

**Found by** a tester, a model. A retry that dropped `stream_options` got `idempotency_key_reused`. So did a list's retry with another `priority`, `user` or `service_tier`.

**Cause.** The id's hash has the options of wording. A list's id had a digest of nearly its whole body, which is fixed.

**Not tried.** Leave the options of wording out of new ids, and search for the released ones too. A retry must then be worded by its own options.

**Test.** `test_a_lists_retry_may_have_another_priority`. `test_a_retry_may_stop_asking_for_its_usage` is expected to fail.
