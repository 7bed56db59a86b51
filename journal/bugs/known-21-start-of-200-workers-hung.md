# One start of 200 workers hung, with the old engine

Rank 3, open.

A known issue from one early trial, whose logs were not kept. It has not been seen since.

**What is known.** Two causes of such a hang were mended around then: workers that each waited for another to load before they could drop
a part, and a roll call that went to all workers at once. Neither was shown to be that run's.

**The attempt.** `moehub up --preset fernhollow --workers 200` was run once in each layout, on three cores of a busy machine. `spans` and
`mixed` came up in 35 and 58 s, and answered as the reference does. In `per-layer` all three coordinators served after 94 s, having taken
starved workers for dead on the way, and the run was stopped at its time limit before a request was made. None hung.

**The second attempt** was on 32 cores with a load of over 200. Four starts took 7 to 15 s. Three answered as the reference does, one in each layout. The other, in `mixed`, took 141 s
and failed the comparison, and neither its answers nor its logs were kept. On three such cores `mixed` got `stalled` after right tokens, and `spans` got 503, as [a busy host](busy-host-has-its-workers-taken-for-dead.md) does.
No start hung.

**The third attempt** was five starts in a row, three of them in `mixed`, with a load of 70 to 110. Each took 3 to 5 s, and all 30 answers were the reference's.

**The fourth attempt** kept its answers. `bench/overloaded_start.py MOEHUB --out DIR --cores 5` started 200 workers 20 times on five cores of a host whose load was 100 to 250, ten times in `mixed`.
Each start took 10 to 17 s. All 320 answers were the reference's, and the common checker found no broken promise. In all, 26 attempts got a refusal first, which a plain comparison would have counted as a failure.
That is the likely cause of the second attempt's failure, so it no longer counts as a possible wrong answer. The hang stays open, since its cause was never found.

**Test.** None shows it. `Proposer.TwoHundredWorkersSettleAfterARaggedStart` covers such starts in simulation, and passes.
