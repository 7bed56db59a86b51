# A key got one stream too many when its counter died

Rank 3, fixed.

**Found by** repeating `test_limits_hold_over_groups_and_gateways_whichever_coordinator_fails` on three crowded cores. It failed once in about 85 runs, and not again, so the cause was read and not traced.

**Cause.** A lane used a grant while its report to the other two counters was still on its way. Other lanes asked the next counter 50 ms after the first had died. A new gateway must first dial it, and a lost report is repeated only after 400 ms.

**Fix.** The report carries the grant as a want, and the lane uses it once every other counter has consented or is silent. A counter consents only if it has the slots. So two requests cannot get one slot
if a single counter answers both, whoever decided and however late any message is.

| Option | Why not |
|---|---|
| Wait 500 ms after a death | Breaks the promise that a dead counter costs under 100 ms, and is still an assumption |
| The heir waits for every lane's report | It does not know the gateways, and a frozen lane would hold it up |
| The heir only acknowledges the report | It may have given the slot away while the grant and the report were on their way |
| Two of the three consent | Hides a frozen counter that does not decide, but two that share a rack would take the grant with them |

**Prompts.** A copied debt can count a prompt twice, when a lane's first report includes another's grant that is still on its way. So a counter refuses its consent to prompts only if it has itself granted some in the last 2 s.

**Beside 0.11.0.** Its counters skip `is_granted` and see an ordinary want. They grant it, refuse it, or pass, and one that passes decides nothing until the lane's next report. They do not contest prompts, and that release's lanes do not wait for consent.

**Cost.** A second round trip for each limit of a limited key, to the farthest of the three. Any of them that freezes costs each lane one second, once; before, only the first did.

**Tests.** `AGrantWhoseReportIsLateOutlivesItsCounter`, `ASlotThatIsOnItsWayWhenItsCounterDiesIsNotGivenTwice`, `NorIsAPrompt` and `ThePromptOfAGrantThatIsTakenBackDoesNotCount`. Each failed with all 40 seeds.
