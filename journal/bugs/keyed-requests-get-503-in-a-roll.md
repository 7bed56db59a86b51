# The retries of an abandoned keyed request got 503 in a roll from 0.13.0

Rank 3, open.

**Found by** the independent check, which a model ran: `--trials upgrade-split --seed 910919 --seconds 45`, from 0.13.0 to faf50d8e.

**How it shows.** A client sent a keyed request with a schema to the one upgraded coordinator, and hung up after 6 ms. The two others refused its next four attempts over 13 s, saying that models or groups were being changed. None were. The upgraded one then served it. No other key was refused, and no token was wrong or lost.

**Cause.** By the record and the code: the first attempt claimed the key, and `Relay::detach` leaves a claim to lapse, after `queue_timeout_s` plus 18 s. A release that gives the request another id takes that claim for a rival's.

No fix has been tried. A request that leaves during its search could withdraw its claim. One that has been sent cannot, since it may yet be saved.

Two other trials of the 59 failed while the host had five runnable threads for each core, and are untraced too. In `guests-per-layer` (seed 855626), six requests had no answer or ending 35 s after the last fault. In `models` (seed 965912), one got a 503 while the check itself stalled for 12 s.

**Test.** `RelayTest.ARequestThatLeavesDuringItsSearchWithdrawsItsClaim` expects its failure. The two other trials have none, since each showed once, and a seed does not fix the timing.
