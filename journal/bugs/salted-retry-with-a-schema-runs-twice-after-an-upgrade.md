# A retry with a schema and another `cache_salt` runs twice after the upgrade

Rank 3, open.

**Found by** a tester of the fixes, a model, on real processes: 10 retries of 10, in each of two runs.

**How it shows.** 0.13.0 answers a keyed request with `json_object`, or a schema with a string or a number. After the upgrade, a retry with another salt gets a new stream and is charged again, even if the first was erased.
A retry with the same salt joins, and so does one without a format.

**Cause,** by reading. The id is made from the parsed request with its grammar, which this release compiles otherwise. Only the digest then links the attempts, and that includes the salt.
Strict tools, forced calls and whatever else the releases parse differently should do the same, but were not tried.

No fix has been tried. [The digest cannot drop the salt](keyed-list-with-another-salt-runs-twice.md), and making the old id would take 0.13.0's compiler of grammars beside the new one.

**Test.** `test_a_retry_with_a_schema_and_another_salt_joins_after_an_upgrade` is expected to fail.
