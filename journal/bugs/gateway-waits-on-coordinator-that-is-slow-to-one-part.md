# A coordinator with slow links to one part's holders failed a gateway's requests

Rank 2, partly fixed.

**Found by** a model that checked clients' histories on real processes.

**Seen.** Half of the requests waited 10 s there and got 429, while every `/health` was 200.

**Cause.** A coordinator measures itself by its nearer workers, though each step needs a holder of every part. The gateway tried no other after so late a refusal.

**Fix.** The gateway [now tries the others](gateway-gives-429-while-other-coordinators-are-idle.md).

**Cost.** None more.

**Left.** The coordinator still does not say that it lags, so those requests wait for `queue_timeout_s`, and without a gateway get 429. Judging by the slowest part was not tried: it changes the verdicts on several sites, and needs measuring.

**Test.** `Liveness.ACoordinatorThatIsFarFromOnePartsHoldersShouldLag` expects what is left.
