# Nodes that have slept

**Decision.** A gain of the wall clock on the monotonic one counts as a sleep. It ages every lease and every waiting order, and makes the group's time unknown until
the peers have been read again. A follow-up is dated by the group that showed its source, so that no clock at its lane matters.

## The problem

A suspended machine's monotonic clock stands still. Every guard against a freeze used that clock, and only open readers looked at the wall clock. Testers showed seven faults:

- [A follow-up saved erased text again](bugs/follow-up-at-a-suspended-node-outlives-an-erasure.md), after `moehub erase` and after a `DELETE`.
- [A cancel and a keyed request acted after their stream's life](bugs/order-at-a-suspended-gateway-acts-after-its-streams-life.md).
- [A reader went on in its key's second stream](bugs/suspended-gateway-joins-two-streams-of-a-key.md).
- [A stream expired as it finished](bugs/finished-stream-expires-at-once-after-a-suspension.md).
- [A revoked key worked](bugs/revoked-key-works-after-a-suspension.md).

## Options

| Option | Result |
|---|---|
| `CLOCK_BOOTTIME` for every timer | Not built. It misses a hypervisor's pause, after which only the wall clock is put right |
| Add the wall clock's gains to `Clock::now()` | Not built. A clock that is set forward would become a jump of the monotonic clock, which ends readers and moves the group's memory of the time |
| A new session with each peer after a sleep | Not built. It would discard stale heartbeats, but also the denials that are kept by session |
| **`SleepMeter`, for leases and ages only** | Chosen. A false alarm can only delay or refuse |
| **The source's coordinator says when it was read** | Chosen for follow-ups. It also holds when every clock of the lane stood still |

The meter keeps when it noticed each sleep, so a request is aged only by those after its arrival. That includes the time for which it lay in its socket.
It serves a request's age, a held-up cancel or erasure, a key's claim, the lease on the keys' facts, the counters' warm-up and the lease on a group's being open.

## Wrong guesses

- **Resetting the known time seemed enough.** But heartbeats from the start of the sleep lie in the socket, and look fresh by the monotonic clock. They confirmed the old time.
  A reading now says which status it answers, and counts only if that was sent after the waking.
- **The two failing seeds seemed to be these faults.** Neither was. One had [a jump that no peer confirmed](bugs/unconfirmed-jump-dates-a-follow-up-past-its-erasure.md). The other had a memory that was behind by less than the allowed skew.
- **The first cure for that memory** took a later clock only while the clocks disagreed. The seed still failed: two members that had just started agreed, did not believe that yet, and took the third one's memory.

## Costs

- A coordinator whose clock is set forward by a second or more admits nothing for up to two heartbeats and a round trip. Requests wait, and are not refused.
- If it is cut off then, its time stays unknown until it reaches a majority. It used to keep its time, but could serve nothing either.
- A node whose clock is set forward by more than `deadline_s` refuses the keyed requests, follow-ups, cancels and erasures that it holds just then, with 503.
- Four messages gain a field. A peer of 0.14.0 sends none of them, and then the lane's meter alone dates a follow-up.

## What remains

If a hypervisor stops every clock and nothing puts the wall clock right, the meter sees nothing until that is done. Follow-ups and moved readers are safe all the same.
