# Two coordinators of three refuse some requests until the third returns

Rank 2, partly fixed.

**Known** as limits, and listed as bugs by a model that compared them with the promises. Each gives 503, and never a wrong answer.

**Fixed.** While two clocks disagreed, no deadline passed. One does now once both have passed it, since at most one is wrong.

**What remains.** In each row, c0 and c1 hold and hear exactly the same in both histories, and what is right in the first is wrong in the second.

| What waits | One history | The other |
|---|---|---|
| With an empty disk: keyed requests, follow-ups and `DELETE` | The key is new, and c1 was wiped | c1 and c2 acknowledged its stream while c0 was cut off, and then c1 was wiped. Five coordinators bear this |
| The same in a new group whose third has never started | The group is new | It has served, and c0 and c1 were wiped. A mark that `init` leaves would tell these apart only if nobody ran `init` again on a wiped host. It was not tried |
| With clocks an hour apart after a restart: new requests and expiry | c0's is right | c1's is right. A date by the slow clock shortens a stream's life, and one by the fast clock misdates it and erases others early |

**Unknown ids.** A key that has named 10,000 gets 503 for more. The third coordinator may hold a request with any id, so each 404 must be saved, and anyone can make up ids.
One denial for all of an owner's ids would be small, but would drop acknowledged requests that have no token yet.

**Tests.** `TwoOfThree.PassADeadlineOnceBothOfTheirDifferingClocksHave`. `TwoOfThree.Should*` are expected to fail.
