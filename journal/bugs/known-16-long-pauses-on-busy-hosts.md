# On busy hosts, batches that were only late were given up again and again

Rank 2, fixed.

A known issue: pauses of 12 to 35 s in [the gateway's trials](../gateway.md) and in [checks of the promises](../checking-promises.md), always on
a machine with several times more busy threads than cores. No token was lost or changed.

**How it showed.** The 19 processes of the main benchmark were run on three cores beside nine busy loops. With no fault, hubs gave up 47 batches as
lost. With each message delayed at random by up to 0.6 s, the engine's simulated cluster then took up to 39 s for a first token, and with 1 s one run made none in a minute.

**Cause.** A batch that no runner has is lost after four times the usual time between nodes. That time was learnt only from batches that came
back before they were given up. So once links were slow enough, none was ever timed, and after five losses a prompt began again from its first row.

**Fix.** The wait also follows the round trips of the hub's checks, which are timed however late they are. Those runs now lose no batch, and have their
first tokens after 4.8 and 6.3 s.

**What is not known.** The old runs kept no counts, so they may have had other causes too. Beside 36 busy loops, coordinators also took workers for dead
after `silence_timeout_s`, and no request was served for 72 s. A host that holds processes up for that long needs a larger setting.

**Cost.** Where checks are slow, a batch that is really lost is noticed later.

**Test.** `BusyHosts.BatchesThatAreMerelyLateAreNotGivenUp`.
