# A keyed retry that changes no answer can get 409

Rank 3, open.

**Found by** a tester, a model. A retry that dropped `stream_options` got `idempotency_key_reused`. So did a list's retry with another `priority`, `user` or `service_tier`.

**Cause.** The id's hash has the options of wording. A list's id has a digest of its whole body, but for `stream`, `model` and `cache_salt`.

**Not tried.** Leave those out of new ids, and search for the released ones too. A retry must then be worded by its own options.

**Test.** `test_a_retry_may_stop_asking_for_its_usage` and `test_a_lists_retry_may_have_another_priority` are expected to fail.
