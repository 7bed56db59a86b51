# Keyed requests got 503 in a roll from 0.13.0

Rank 3, open.

**Found by** the independent check, which a model ran: `--trials upgrade-split --seed 910919 --seconds 45`, from 0.13.0 to faf50d8e.

**How it shows.** Coordinators that were not struck refused three keyed requests within 7 s, saying that models or groups were being changed. None were. No token was wrong or lost.

**Cause.** Untraced, and no fix has been tried.

Two other trials of the 59 failed while the host had five runnable threads for each core, and are untraced too. In `guests-per-layer` (seed 855626), six requests had no answer or ending 35 s after the last fault. In `models` (seed 965912), one got a 503 while the check itself stalled for 12 s.

**Test.** None is expected to fail, since each showed once, and a seed does not fix the timing.
