# An `Idempotency-Key` that was used with another schema got the first schema's answer

Rank 1, fixed.

**Found by** an independent tester of schemas, a model. A second request with `{"const": null}` for `{}`, or with its properties in another order, got 200 and the first's answer.

**Cause.** The digest drops nulls and sorts fields at every depth. Inside a schema both carry meaning.

**Fix.** A keyed stream also saves a digest of just that: the order of properties and the nulls in `const` and `enum`, in formats and in strict tools, and whether calls may be made. An attempt that finds a stream with another gets 409 `idempotency_key_reused`.
It cannot have a stream of its own: that would need another digest, by which a 0.12.0 node would not find it during an upgrade.

The order of fields and the nulls in `documents`, `chat_template_kwargs` and tools that bind nothing still count as spelling, since a retry that respells them is promised its stream.
A stream that 0.12.0 saved has no such digest, and is joined as before.

**Cost.** A keyed request with a schema or tools has its body read once more.

**Test.** `test_another_schema_never_gets_the_first_ones_answer`.
