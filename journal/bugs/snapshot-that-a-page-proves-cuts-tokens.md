# A snapshot that its page proved cut delivered tokens

Rank 1, fixed.

**Found by** a developer, a model, who [called it a limit](stale-page-lets-an-old-disk-end-streams.md). A tester, also a model, showed it on real processes.

**Seen.** A stopped coordinator's disk and page were copied. It then served with one peer, cut off from one worker. The copy was put back, and it started beside the other peer and that worker.
A cancel then ended a stream at 894 of 3,000 delivered tokens, and an acknowledged response gave 404. 0.13.1 gave 503 for both.

**Cause.** Any one worker that had run throughout completed a proof. Nothing made sure that it had heard of every start.

**Fix.** A start [registers](../proved-disks.md#registration) with one of its disk's witnesses or with its peers before it takes part, or outwaits the witnesses' leases. A proof needs the word of every witness.
Otherwise older streams' endings and 404s wait for the peer.

**Cost.** Beside an absent peer, a restart is proved only within about 12 s, and only if all of its witnesses answer.

**Tests.** `Registrations.*` and `test_a_snapshot_with_its_page_cuts_no_token`. The simulator puts a disk back with its page, while some workers are cut off.
