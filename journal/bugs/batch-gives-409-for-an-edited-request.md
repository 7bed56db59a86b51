# A batch wrote a 409 for a request whose schema's properties were reordered

Rank 3, fixed.

**Found by** a tester of the fixes, a model, before the release.

**Cause.** `moehub batch` chooses the keys, but did not know the new code `idempotency_key_reused`.

**Fix.** It takes the request's next key.

**Test.** `test_so_does_one_whose_schema_has_its_properties_in_another_order`.
