# A coordinator with slow links to one part's holders failed a gateway's requests

Rank 2, fixed.

**Found by** a model that checked clients' histories on real processes.

**Seen.** Half of the requests waited 10 s there and got 429, while every `/health` was 200.

**Cause.** A coordinator measures itself by its nearer workers, though each step needs a holder of every part. The gateway tried no other after so late a refusal.

**Fix.** The gateway [tries the others](gateway-gives-429-while-other-coordinators-are-idle.md). A coordinator also tells its delay to its farthest part, and lags if for a second that is far more than
that of a peer which does not lag. It is a second figure, since the larger of the two would hide a coordinator on a site of its own whenever no site has every part.

**Cost.** One appended field.

**Test.** `Liveness.ACoordinatorThatIsFarFromOnePartsHoldersLags`.
