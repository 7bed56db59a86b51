# Timing a bare step held people's prompts for up to a second

Rank 3, fixed.

Beside a flood of flex requests, people's p99 first token was up to 3.6 times as late as usual in some runs, and not later at all in others.

**Cause.** To time a step without prompts or flex work, a group rests them until two periods in a row are quiet. A trace showed rests of 0.6 to 0.8 s where 0.15 would do.
Each coordinator works one period on from the first one's budget, so the others ended the rest early, and their work spoiled the first one's last quiet period. Hubs also went on sending short prompts on their saved credit, too slowly to finish them.

**Fix.** The others keep the first one's budget while it rests. Short prompts take no part in a rest unless over eight are in line. The step that is timed may then include a few, so it is too long until the usual step next falls below it.

**Tests.** `Scheduler.RestsForAsLongAsTheFirstMemberDoes` and `Budget.OnlyABacklogOfShortPromptsWaitsWhileTheBareStepIsTimed`.
