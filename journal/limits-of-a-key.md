# A key's limits for the whole cluster

## The problem

Each coordinator and gateway counted by itself. With a limit of one prompt a minute, three coordinators answered 200, 200, 200.

## Options

| Option | Cost to a limited key | Why not |
|---|---|---|
| Divide the limit among the nodes | None | Refuses a client that calls one node, and cannot divide 1 |
| Gossip the counts | None | Requests that arrive together all pass |
| Count in the group's records | None | Three racing requests can each see only one other, and groups do not see each other |
| A majority's vote for each request | A round trip and a write | Racing requests split the vote, and nothing here needs to survive a power cut |
| One home for each key, and counting alone if it is silent | A round trip | Each failure of the home forgets the counts, and triples the limit meanwhile |
| **One coordinator decides, and the next two keep the same counts** | A round trip, and [one for their consent](bugs/heir-of-a-counter-grants-too-soon.md) | Chosen |

The order comes from hashing the owner with each coordinator, so nobody agrees on anything. Each API lane reports all that it
holds every 400 ms, and a report replaces the last. So a lost message mends itself, a lease needs no timer of its own, and a slot is only a
`shared_ptr` that the next report finds gone. Keys without limits send nothing.

Nobody is told when a slot is freed. A client with a limit of 1 that goes from node to node would outrun such a message anyway.
Instead the counter asks the holders again before it refuses, which makes a refusal cost two round trips. Those waiting wants are also where a queue for slots can go.

## What the simulation found

Four counters and three lanes, with one counter at a time killed, frozen or cut off, and delays of 1 to 5 ms. The test demands exactly
five of nine racing requests for five slots, and never more prompts than the rate allows. Of 2,000 seeds for each:

| Change | Seeds that exceeded a limit |
|---|---|
| Only deltas for the rate | 2 of the first 12: a counter that was cut off missed some, and did not know |
| A lane tells its debt to a counter that was silent | 12 |
| A counter that passes counts the want as granted | 12, the same ones. The guess was that all were at the end of a counter's first 1.2 s. Undone: at a cluster's start it would also refuse wrongly |
| Wait 50 ms after a counter dies; keep looking out for silent ones; one that was silent to any lane passes for 1.2 s | 15. These mended the cases that were traced, but made the end of passing more frequent |
| Each pass extends the passing by 50 ms | 11: a passed want can wait a second at a frozen counter |
| A counter passes for as long as any want that it passed is open | 0 |

An independent check on real processes then found one more: with every coordinator dead, four requests waited at a gateway, and all got one of two slots.
All counters were new and passed, and each lane insisted at the first that it had heard again. A lane now insists only 1.2 s after any counter has come or gone.

It also saw one prompt too many after two deaths. A restarted counter had its debt only from the lanes, and the lane that knew had died too, although
the next counter knew. For a minute after its start, a counter now passes each key's first want, and takes the debt that the lane has then heard.

Every other excess was two counters deciding within one network delay of each other. That can still happen when a lane that has been idle for over a minute
wrongly holds a counter to be silent, and on the two sides of a split.

## Cut links

The same check then cut only the link between a gateway and a key's decider, and got four streams for two slots. The gateway held the decider to be dead and
asked the next counter, while the decider let the gateway's slots lapse. The simulation had only ever cut off whole nodes. With one or two links cut, in one
direction or both, 153 of 243 seeds missed the exact number of slots and 133 failed the test of the rate.

| Option | Why not |
|---|---|
| Every counter that a lane reaches must grant | Three round trips, and two cuts can leave no counter that sees all lanes |
| A majority must grant | Refuses a gateway that reaches one coordinator |
| The next counter passes a want on while it hears the decider | The reports must follow too. A silent cut shows only when the link times out, by when the slots may have lapsed. A frozen decider costs a second wait |
| Look for a detour once the decider is silent | The same, unless every report is answered |
| **Always send straight and through two other coordinators, and keep the first copy** | Chosen |

Two cuts cannot break three ways that share no link, so the counting itself did not change, and a cut costs no wait. A relay tells each end when its link to
the other breaks, and a peer is lost once every way to it is. So a dead decider costs one more round trip than before, once, and a frozen one the same second.
A relay checks a gateway's key as a counter does, and only coordinators can say whom a message is from.

The price is messages, for limited keys only: five for each one from a gateway, three from one of three coordinators, and one to a lane's own node. Its effect on
speed is not measured. If it matters, answer the reports, and take detours only while straight answers are late.

With this, all of 8,100 seeds pass with cut links, and all of 2,000 with the earlier faults. What remains:

- Only coordinators relay, and only once. Coordinators that are split count apart even if a gateway reaches both sides; its streams then count on both.
- A copy that overtakes an earlier message just as a link comes back makes that message count as lost, which can cost a want a second.

## Why a split counts twice

Take a key with one slot, and two groups that cannot reach each other, each with a request. To either, this looks exactly as if the other had been destroyed, and then it must serve. So both serve, and no protocol
can do otherwise. The limit could hold only if one side refused, and it would then also refuse when the other is really gone:

| Who may grant | Who is refused although their group works |
|---|---|
| A majority of all coordinators | Every limited key, once one group of two is lost |
| A majority of the key's three counters | Each key that has two of them in a lost rack or group |
| Each side, up to a share fixed beforehand | A client that calls one node; and a limit of 1 has no shares |

Limits share out capacity, and no answer depends on them, so serving comes first. A side with no group's majority saves no stream, so it can add none.

## The rules in 0.14.0

### How they are counted

One coordinator decides for each key, and a grant is used once two more have counted it too. So each of a key's two limits costs a request two round trips.

| Fault | Effect |
|---|---|
| One of those three freezes | New requests wait for a second, or for up to three if the node has no link to it yet |
| A node dies or freezes | Its slots are free after half a second, or after two if it is frozen |
| Links are cut | Messages also go through two other coordinators. A node that reaches the deciding one by none of those ways counts on its own side |
