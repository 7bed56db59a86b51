# A `DELETE` whose client had left went on hours later, and erased its key's second stream

Rank 1, fixed.

**Found by** a tester, a model, by reading. It showed on real processes in 3 of 3 runs.

**Showed.** A gateway is suspended during `DELETE ?follow_ups=erase`, whose client repeats it elsewhere. After the stream's life the key begins a second stream, which gets a follow-up. The gateway wakes, and both give 404.

**Cause.** Each step was dated afresh as it was sent, and a late one was sent again. Nothing bounded the age of the whole `DELETE`, and each step drafted its erasure by the time at which it was carried out.

**Fix.** A `DELETE` has two dates, which the stream's group gives and nobody renews. [The decision](../dates-of-a-delete.md) has the options and the cost.

**Tests.** `LateOrders.*` and `Deleting.NeverRenewsItsDates`. With long faults, the simulator now stops a node at any step of a `DELETE`, and uses the key again before it wakes.
