# After going back, a restore skipped keyed streams' erasures

Rank 1, fixed.

**Found by** a model that tested the fixes on real processes, before the release.

**Cause.** Their lines had gained `key_mark=` even in store format 5, and 0.12.0 skips a line with a field that it does not know.

**Fix.** Until the group has format 6, each is logged in the released form too.

**Since then.** Nobody can go back to 0.12.0 any more, so the second line and its test have gone.
