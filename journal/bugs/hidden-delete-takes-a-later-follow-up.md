# A `DELETE` that a snapshot hid takes a later follow-up

Rank 1, fixed.

**Found by** the simulator, in one of 65,000 seeds: `--long-faults --replay 700029685` at 0a56881c.

**How it shows.** c1 and c2 save a plain `DELETE` while c0 is down. c1 dies, and c2's disk is put back unnoticed. c0 and c2 then acknowledge a follow-up of that stream. When c1 returns, the erasure takes the follow-up.

**Cause.** A restarted member that had not heard every peer vouched for a follow-up of a stream from before its start. It is the mirror image of [a hidden follow-up](delete-erases-a-follow-up-that-a-snapshot-hid.md), and needs the same fault, which the guarantees exclude.

**Fix.** Until it is current, a member reports a follow-up that nobody has acted on only if it holds every source, with no key and made over `max_clock_skew_s` after its start. No erasure of such a source can be older than the start.
The disks of c0 and c2 are just as after an ordinary restart with a peer away. So any rule must refuse older conversations in both cases, or spare the follow-up, which keeps erased text.

**Cost.** While a majority needs a coordinator that has [restarted with a peer away](known-14-restart-with-peer-away.md), its group saves no follow-up with an earlier turn that is older, has a key, is another group's or has gone.
Such a request gets 503. At first its record stayed, and a background one [kept its key's slot](held-follow-ups-take-a-keys-slots.md). One that was acknowledged just before the restart, and had not begun, [waited too](acknowledged-follow-up-waits-for-a-peer.md).
That lasts until the peer returns or is declared lost. Later conversations without keys go on, also through a gateway. No format or message changes, and a member of 0.13.0 vouches as before.

**Not used.**

- No trust for any follow-up. That refused new conversations too.
- Letting other groups' sources pass, since their own group knows of the erasure. One host's snapshot can hold coordinators of both groups, and a record does not have its sources' dates.
- Letting a follow-up from before the start pass. It may not have been acknowledged yet, and a retry would have that done.

**Tests.** `BarsWithAPeerAway.AnErasureThatASnapshotHidTakesNoAcknowledgedFollowUp` and the seed fail without the fix. `test_only_an_older_conversation_waits_for_the_peer` shows the cost and its bounds.
`test_a_refused_delete_bars_no_follow_up` demanded the unsafe acknowledgment, and now has the restart in a second group. Its first new form passed even if no bar was lifted: a `DELETE` from the first group took 6 s, by which time the bar had been settled.
