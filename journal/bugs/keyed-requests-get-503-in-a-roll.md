# The retries of an abandoned keyed request got 503 in a roll from 0.13.0

Rank 3, fixed.

**Found by** the independent check, which a model ran: `--trials upgrade-split --seed 910919 --seconds 45`, from 0.13.0 to faf50d8e.

**How it shows.** A client sent a keyed request with a schema to the one upgraded coordinator, and hung up after 6 ms. The two others refused its next four attempts over 13 s, saying that models or groups were being changed. None were. The upgraded one then served it. No other key was refused, and no token was wrong or lost.

**Cause.** By the record and the code: the first attempt claimed the key, and `Relay::detach` left a claim to lapse, after `queue_timeout_s` plus 18 s. A release that gives the request another id takes that claim for a rival's.

**Fix.** A request that ends surely unsaved withdraws its claim: it left during its search, or was refused with 409, 429 or 503 `unavailable`. Besides, 0.13.1 and 0.14.0 give a request the same id, so their claims are no rivals.

**Limit.** A request that was sent and never answered may yet be saved. So its claim must lapse, and an attempt that gives the key another id waits for that.

Two other trials of the 59 failed while the host had five runnable threads for each core, and are untraced too. In `guests-per-layer` (seed 855626), six requests had no answer or ending 35 s after the last fault. In `models` (seed 965912), one got a 503 while the check itself stalled for 12 s.

**Tests.** `RelayTest.WhateverItIsToldARequestKeepsAClaimOnlyIfItMayBeSaved`, `RelayTest.ARequestThatLeavesDuringItsSearchWithdrawsItsClaim` and `test_attempts_that_are_left_or_refused_in_a_roll_hold_up_no_retry`.
The two other trials have none, since each showed once, and a seed does not fix the timing.
