# The dates of a `DELETE`

**Problem.** A key that is used again makes a second stream with the same id. A `DELETE` has up to six steps, and one that was held up between any two, [at its lane](bugs/abandoned-delete-erases-a-keys-second-stream.md)
or [at a coordinator](bugs/woken-coordinator-finishes-an-old-delete.md), erased that second stream. Each check of its age rested on the clock of the node that had slept.

**Decision.** The stream's group gives two dates, and every later step carries them.

| Date | Comes with | Is | Means |
|---|---|---|---|
| Valid until | The first answer | `max_clock_skew_s` plus the longest delay from then | No member lists the stream after it, nor one that is dated after it. The key of a stream that was kept at the first step begins no other sooner |
| Covers before | The stream's erasure | When that erasure lapses | The erasures of follow-ups spare whatever is dated from then. The key's second stream is, and none of the first one's follow-ups is |

An erasure needs the lists of a majority, and any majority has a member that holds the second stream. So the sleeper's clock does not matter.
An erasure of follow-ups that comes late is still kept for a whole life, since an absent member may hold one that it covers.

| Option | Why not |
|---|---|
| Count the lane's sleep, and give up | It is done too, but cannot see a sleep in which every clock stood still, or one at a coordinator |
| One date: cover what is before the ticket's lapse | A stream that expires by itself meanwhile frees its key up to a life earlier. And two kinds of `DELETE` take no ticket |
| Refuse the last step too once the order is no longer valid | That leaves half an erasure. And each step's erasure lapsed a moment after the one before, which a client that polls its key would hit |
| Derive the second date from the first | A follow-up may begin to wait until the stream is erased. Allowing for that refuses every deleted key for 49 s longer |
| Let the lane date the order by its own clock | That may be `max_clock_skew_s` off either way, which is most of the validity |

**Cost.** `follow_ups=keep` and `follow_ups=erase` take one more round trip to a coordinator, with no commit. If their client leaves during it, they erase nothing.
A `DELETE` that has not reached its stream's erasure after 49 s, by default, gets 503. So does one in a group whose time is a whole life ahead of the stream's group's. A repeated `DELETE` prolongs the refusal of its key.
`Erase` and `EraseAnswer` each gain two fields, and nothing new is stored. An order from a lane of 0.14.0 is dated as it arrives.
