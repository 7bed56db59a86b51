# A wrong time that hopped between three clocks lost a request

Rank 1, open.

**Found by** `moehub_sim --replay 36701749` at commit 5604981b. An acknowledged request became unknown, and another stream's last token and ending were computed again, with the same values.

**The faults.** Within a second, an error of three hours moved between the coordinators' clocks five times, though only one was ever wrong. All three restarted, one disk was rolled back and damaged, and each was declared lost.

**What is known.** Erasures of that moment are dated three hours ahead. The guess is that one clock was wrong, right for 12 ms and wrong again without a turn between, and that a peer's reading from those 12 ms then
reached it. To that member two clocks were wrong at once, which the guarantees exclude. This is not confirmed.

**Test.** None but the seed.
