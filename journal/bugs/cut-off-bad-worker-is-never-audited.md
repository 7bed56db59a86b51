# A bad worker that was cut from the other workers was never audited

Rank 1, fixed.

**Found by** a model that tested 0.14.0 on real processes, in 3 of 3 runs.

**Showed** Its steps and expert calls went through a hub, and it spoiled 128 to 191 answers in a minute. Nobody was convicted, and nothing was at risk in the status.

**Cause.** Samples, their answers and accusations had no detour, and a case that got no answer was dropped without a word.

**Fix.** A witness that is silent for a second is asked through a hub, and answers that way. A node whose samples of some kind have all gone unanswered for 30 s is listed as at risk.

**Tests.** `CutAuditorTest`, with each direction cut and either node bad, and `AuditorTest.ItSaysSoWhileNoSampleIsRepeated`.
