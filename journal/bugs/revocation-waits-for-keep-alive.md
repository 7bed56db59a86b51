# A revoked key's readers stayed for a tenth of `keep_alive_s`

Rank 2, fixed.

A check by a model found it: with `keep_alive_s = 120`, a reader stayed for 12 s.

**Cause.** One sweep both sent comments and looked for revoked keys, and took its period from that setting.

**Fix.** It runs at least four times a second.

**Cost.** None that can be measured.

**Test.** `ApiBounds.ARevocationDoesNotWaitForTheKeepAlivePeriod`.
