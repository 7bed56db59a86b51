# A coordinator that could not read its keys file raised no alert for it, and counted as in service

Rank 3, fixed.

A check by a model found it. With the file gone at two coordinators, the status saw no risk and `drain` took
out the third.

**Cause.** `/metrics` needs a key, so `moehub_keys_stale` could not be scraped. Only `/health` knew of the fault.

**Fix.** While no key can be read, `/metrics` gives anyone `moehub_keys_stale 1` and `moehub_serving 0`, and nothing else.
Coordinators report the fault to their peers. The status lists it as a risk, and the last one that can read its keys is not
safe to stop. It is not treated like a low disk, since such a coordinator still saves its peers' streams.

**Cost.** One byte in each node's report.

**Test.** `test_a_file_that_cannot_be_read_shows_in_the_metrics_the_status_and_drain`.
