# While a key's many streams were erased, everybody's new requests got 429

Rank 2, fixed.

**Found by** a model that ran the script of [an earlier bug](erase-of-many-unfinished-streams-stalls-group.md) again, before the release. The saved closing of groups had caused it.

**Showed.** During `moehub erase` of 90,000 streams, another key's requests waited for 10 to 23 s, and some got "the workers' cache memory is full". That message sent the search to the workers first, who were idle.

**Cause.** A coordinator begins streams only while it has pulled all of a peer's ledger within 8 s, since its group may have been closed. Each erased stream adds a row of usage, and those came faster than pulls took them, so no pull reached the end. A `DELETE`'s verdict and the census waited in the same line.

**Fix.** A page of changes that is not the last also has the later rows of all other kinds. Only readings of usage wait for the rows of usage. A peer of 0.12.0 answers as before.

**Test.** `Ledgers.FactsDoNotWaitBehindAFloodOfUsage`.
