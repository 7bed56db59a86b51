# One start of 200 workers hung, with the old engine

Rank 3, open.

A known issue from one early trial, whose logs were not kept. It has not been seen since.

**What is known.** Two causes of such a hang were mended around then: workers that each waited for another to load before they could drop
a part, and a roll call that went to all workers at once. Neither was shown to be that run's.

**The attempt.** `moehub up --preset fernhollow --workers 200` was run once in each layout, on three cores of a busy machine. `spans` and
`mixed` came up in 35 and 58 s, and answered as the reference does. In `per-layer` all three coordinators served after 94 s, having taken
starved workers for dead on the way, and the run was stopped at its time limit before a request was made. None hung.

**Test.** None shows it. `Proposer.TwoHundredWorkersSettleAfterARaggedStart` covers such starts in simulation, and passes.
