# On a busy host, the first requests of a new cluster each computed their common prefix

Rank 3, partly fixed.

**Showed.** `test_requests_choices_forks_and_turns_share_rows[per-layer]` failed once on a crowded host. Sixteen requests computed 16,864 positions, where 4,960 suffice.
Three of them were saved after 1.1 s with `cached_tokens` of 0. Every answer was right. 0.13.1 has the bug too.

**Cause.** A hub dialled a runner only when a request first needed it. In `per-layer`, one burst thus began a link between every two hub lanes of different coordinators, and one thread of each node makes all of its handshakes.
Those took 0.3 s of CPU time on each coordinator, mostly in big-number arithmetic, since that host's OpenSSL settings prefer P-384 to X25519.
A request waited for an usher that it had never heard from for 32 ms a block, which is 1 s here. It was then saved without a prefix, and [takes none that is longer than its count](../cached-tokens.md).

**Fix.** A dial takes as long for any prompt. Until an usher has answered its hub once, a request now waits for it as for any runner that it needs: 2 s, or until the dial fails or the roster drops it.

Two clusters with four hub lanes shared three cores of a crowded host with nine busy loops. Each got two bursts of 16 requests, and no second burst computed too much.

| Program | First bursts that computed too much | Longest wait before saving |
|---|---|---|
| 0.13.1 | 3 of 3 | 1.2 s |
| Before the fix | 3 of 3 | 1.2 s |
| After | 0 of 35 | 1.7 s |
| After, and hubs dial runners as they join | 0 of 39, and 0 of 41 with 30 loops | 1.5 s |

A fourth run of each old program was stopped while its counters stayed below the positions sent. Probably a prompt that moves skips, uncounted, to blocks that its twin has computed. That was not checked.

**What remains.** With the fix the test failed once more, with four tests at a time on three cores of that host: its usher's first answers took over 2 s.
No wait can tell such an usher from a frozen one, and [the design](../shared-blocks.md#where-a-request-goes) has requests do without it. So the test now runs alone, with the same limits.

**Not taken.** A stream could use a longer prefix than its count, but then `cached_tokens` is no longer exact. Links could insist on X25519, but that would override the host's choice of key exchange.

[Dialling early](../greeting-runners.patch) shortened the usual longest wait from 1.1 to 0.7 s, which only moves the limit.
With it `Crews.NoPauseExceedsThreeRoundsWhicheverOfACrewStopsAndWhen` failed: one pause was 3.006 rounds, against 2.904 without.
Other trials moved as far either way, so the greetings probably just shift the simulated network's draws, and that bound has little slack.

**Cost.** Each prompt of over 128 tokens waits up to 2 s for an usher that froze before its hub lane ever heard it, until that usher is taken for dead.

**What remains.** A hub never forgets that it has heard an usher, so one that has restarted or is dialled again gets the short wait. No test shows that yet.
An usher that has answered before is still given up after 8 ms a block.

**Test.** `NewLinks.RequestsWaitForAnUsherThatHasYetToAnswerTheirHub` fails without the fix. `AFrozenUsherHoldsUpNoRequestOnceItHasAnswered` bounds the cost.
