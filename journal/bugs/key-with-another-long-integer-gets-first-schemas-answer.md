# Two bodies with one key that differed in an integer past 64 bits shared a stream

Rank 2, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** The second got the first's `const`.

**Cause.** The body's digest has such numbers rounded, while grammars and templates read every digit.

**Fix.** That digest must stay as it was released, so the digits go into the one that is checked on joining. The second body gets 409, as
for other schemas. A stream of 0.12.0 has no such digest, and is joined as before.

**Test.** `tests/unit/api/attempt_test.cc`.
