# A follow-up that was waiting its turn escaped a `DELETE` of its expired parent

Rank 1, fixed.

**Found by** two independent testers, both models, with no fault. A follow-up had copied its parent and waited for its key's slot. The parent expired, `DELETE` gave 404, and the follow-up then saved the text anew.

**Cause.** A `DELETE` that found nothing answered at once, and skipped the erasure that keeps out follow-ups which are still on their way.

**Fix.** It takes every step, and answers 404 last. Such an erasure now notes that its id was unknown, so that it still counts towards the owner's 10,000.

**Cost.** A `DELETE` of an unknown id costs as much as any other.

**Tests.** `Deleting.KeepsOutTheUnsavedFollowUpsOfAStreamThatHasExpired`. The simulator now holds a `DELETE`'s 404 to the same rule as its 200.
