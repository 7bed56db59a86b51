# A plain `DELETE` erased an acknowledged follow-up that a snapshot had hidden

Rank 1, fixed.

**Found by** the simulator: `--long-faults --replay 1052` on 0.13.0. c1 and c2 acknowledged a follow-up. c2 died, and c1's disk was put back by a few milliseconds, too few for a worker to have heard its write counter.
c0 and c1 then gave 200 to a plain `DELETE` of the earlier turn. When c2 returned, that erasure took the only copy of the follow-up.

**Cause.** A restarted member whose disk seemed intact answered the search for follow-ups without having merged from every peer. Cancels, denials and `moehub erase` already demanded more.

**A wrong guess.** The follow-up's id had got a 404 just before it was acknowledged, so the denial was suspected. But the request was dated past it, and every member took the copy.

**Fix.** Only a current member answers the search that a ticket's verdict rests on, unless the stream was made over `max_clock_skew_s` after that member's start. No follow-up of such a stream can be older than the start.
A stream with a key counts as older in its own group, since it may be the retry of a forgotten one. Other groups know only its date. A `DELETE` through a node of 0.12.0 has no ticket, and is as before.

**Cost.** While a majority needs a coordinator that has [restarted with a peer away](known-14-restart-with-peer-away.md), in any group, a plain `DELETE` of an older stream gets 503. `follow_ups=keep` still works, and so does `follow_ups=erase` if every group answers.
`FollowUpQuery` has one more field.

**Tests.** `BarsWithAPeerAway.*`.
