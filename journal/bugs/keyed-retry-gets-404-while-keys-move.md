# A keyed retry gets 404 while keys move to another group

Rank 2, open.

**Found by** the simulator with `--changing-groups`, in one seed of 300. It was not run on real processes.

**How it showed.** A keyed request was waiting for a majority of group 0 when the keys were given to group 1. Its retry was sent on to the first attempt's id.
That attempt then timed out as "may or may not be saved", and the retry was told that the stream is expired or unknown. Nothing had been acknowledged.

**Cause.** Not traced further, and no fix has been tried.

**Test.** None yet. `moehub_sim --changing-groups --replay 1579390568` showed it.
