# A reader whose stream expired under it waited past `stall_timeout_s`

Rank 3, fixed.

**Found by** the simulator, in one seed of 8,000, and traced by a developer, a model. It was not run on real processes.

**Seen.** With a `stall_timeout_s` of 3.8, a reader heard nothing for 7.8 s. Its stream expired after 3.6 s of that, the peers' word took 1.2 s, and a denial that no majority saved took 3 s.

**Cause.** An expiry began the reader's wait anew. And the coordinator let go of a reader when a denial began, so no limit applied from then on. That denial's answer could also go to a later reader with the same key.

**Fix.** The reader keeps the time of its last progress, and stays with the coordinator until the denial is saved or its own limit comes.

**Guessed wrongly.** The first test kept the peers up until just before the expiry, so the stream had long ended at its deadline.

**Cost.** A reader whose stream goes just before it would stall can get 503 in place of 404. A draining coordinator waits for denials.

**Tests.** `NearlyStalled.*` and `GoneStreams.ADenialIsNotSentToALaterReaderWithTheSameKey`.
