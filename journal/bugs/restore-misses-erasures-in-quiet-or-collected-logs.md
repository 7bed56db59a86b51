# A restore missed the erasures in quiet or collected logs, so erased text came back

Rank 2, fixed.

A review by a model read it in the code, and a test showed it.

**Cause.** Erasures were logged at `info`, which `SPDLOG_LEVEL=warn` drops. `restore --logs` matched whole lines, so that
text which a user sent could not pose as an erasure, and so it skipped lines with a prefix or a CRLF.

**Fix.** Erasures are logged at every level but `off`. The reader finds the first message in a line, whatever a collector
has put before it, and takes it only if the whole message is an erasure. A line may also be a string in JSON.

**Cost.** One line for each erasure in a quiet log. Text before the first message is no longer checked, so `--logs` must be
given only coordinators' lines, as the manual says.

**Tests.** `test_quiet_logs_with_prefixes_keep_an_erasure` and `ErasureLog.IsReadWithWhatACollectorAdds`.
