# Very many refused keyed requests turn some 404s into 503

Rank 3, open.

**Found by** a model that compared the manual with 0.12.0's promises.

**How it shows.** Over 65,536 of one key's requests with different `Idempotency-Key`s are refused within a stream's life. Its `DELETE` of an unknown id then gets 503, and so does a read past its [10,000 denials](waiting-attempt-begins-after-final-404.md).

**Cause.** A deleted attempt must not run when it is retried under another model, where it has another id. Only [its mark](delete-of-unknown-outcome-lapses-when-keys-move.md) ties the two together, and the oldest marks make way. 0.12.0 gave the 404, and ran the retry.

**Why it stays.** Neither id follows from the other, and a client can make attempts without end, so any bounded store forgets one that a `DELETE` may name. What is left is to choose who is refused:

| Choice | Result |
|---|---|
| Keep every mark | One client can exhaust every coordinator's memory |
| Refuse keyed requests while the marks are full | An overload shuts that key out for two hours |
| Give 404, and refuse what may be the retry | After a change of model, that is every new keyed request of the key |
| Give 404, and refuse nothing | A deleted request runs |

Dropping the marks of requests that got a plain refusal would put the bound off, but a group cannot tell those from attempts whose answer was lost.

**Test.** `KeyClaims.ADeleteOfAnAttemptWhoseMarkMadeWayForOthersIsRefusedForAStreamsLife` expects the failure.
