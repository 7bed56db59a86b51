# A retry with a schema and another `cache_salt` runs twice after the upgrade

Rank 3, fixed.

**Found by** a tester of the fixes, a model, on real processes: 10 retries of 10, in each of two runs.

**How it shows.** 0.13.0 answers a keyed request with `json_object`, or a schema with a string or a number. After the upgrade, a retry with another salt gets a new stream and is charged again, even if the first was erased.
A retry with the same salt joins, and so does one without a format.

**Cause,** by reading. The id is made from the parsed request with its grammar, which 0.13.1 compiles otherwise. Only the digest then links the attempts, and that includes the salt.
Strict tools, forced calls and whatever else the releases parse differently should do the same, but were not tried.

**Fix.** A key names [one request](../one-key-one-request.md), so a later release may compile a grammar as it likes. 0.14.0 gives the ids that 0.13.1 gave, so that upgrade needs no more.

**Limit.** A stream that 0.13.0 stored has nothing by which such a retry could find it. It would have to live through two upgrades.

**Tests.** `test_a_retry_with_any_salt_finds_what_either_release_saved_or_erased`, and `OneKey.ItsStreamIsFoundUnderAnySaltAndModelAndKeepsOtherBodiesOutAlsoOnceErased` for an id that changes.
