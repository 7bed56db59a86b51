# Replays that queued at one runner paused for seconds, and could end in `stalled`

Rank 3, fixed.

With large experts and links of several milliseconds, five replays at one runner waited for up to 7.5 s. With a short `stall_timeout_s`, a reader got `stalled` while its stream was being computed.
`moehub_sim --pauses` found both, in one of several thousand seeds.

**Causes.** A runner took one slice in a round, however little of the round was arithmetic. Keep-alives needed a whole piece to end, and the first could take 2 s whatever the timeout.

**Fix.** A runner takes as many rows as fit in the prompts' share of the round trip, up to six pieces for all runners together. At 0.3 ms that is under 15 rows, so nothing changes there.
The end of any layer counts as progress, and keep-alives come eight times in `stall_timeout_s` if that is under 8 s.

What did not work:

- Timing only expert calls. Over slow links a new runner makes each call twice, and those are not timed. The links' probes now count too.
- Doing without a crew whenever the wire hides a slice. A lone prompt gains nothing by it, since only one piece of a prompt goes in a round.

The pause check was then run alone, on 20,000 seeds of which it kept those in step with links of 2 ms or more. The longest pause was 0.79 of its limit. Before the fix, 6,000 seeds had one `stalled` and a pause of 0.95.

Where arithmetic is the limit, as when all workers of a real cluster restart, replays still take as long as their rows do.

**Tests.** `SlowRounds.PromptsAreSaidToBeInLineWhileLayersEndAndNotAfter`, and `SlowRounds.ReplaysShareARoundThatIsMostlyWire`, whose five replays took 16 rounds and now take under 6.
