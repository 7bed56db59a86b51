# A request's stages

## The problem

One request lived in four bags of flags: `Readers::Entry` (28 fields, 14 of them bools), `ClientReader`, `Relay::Trip` and the coordinator's `Reader`.
"May be saved" was both `Entry::may_be_saved` and `Trip::in_doubt`. A request that might be sent again was copied into `Entry::unconfirmed` or `Entry::choice`,
because the relay forgot a trip at its refusal. `kHoldTime` was defined twice, and 9 s in `readers.cc` silently followed from `replica_options.h`. Queues,
priorities and tool calls would each have added flags. And the simulator never ran `Readers`, so nothing but examples guarded a rewrite.

## First the simulator

| Option | Why |
|---|---|
| Run the whole `ApiServer` | Not chosen. Parsing draws random ids, and the key ring reads files and the real clock |
| A second population of HTTP clients with its own checker | Not chosen. It would lack the excuses for damaged disks and broken machines, or copy them |
| **The same users, through a real `Readers`** | Their client reads the answer's bytes and turns them back into the messages that the checker knows |

Each coordinator has such a lane, and so has a second gateway, which can freeze and whose links can clog. Users ask for events, whole answers, snapshots, lists, cancels and
deletions, hang up, and stall. One owner has a limit, so that slots are kept. A seed sends all, a half, a fifth or none of its calls that way, and took about 40 ms before and after.
Those calls are judged more patiently, so CI runs twice the seeds.

The checks that came with it: nothing is written over 2 s after an erasure; a list that began is never erased; no lane holds anything at rest; a `DELETE` that
succeeds leaves no follow-up; usage never falls, and ends within what the clients saw. The fourth found a follow-up that an old disk let in, and the first
[a paused reader that got more](bugs/paused-reader-gets-tokens-after-an-erasure.md), each in 1 of about 15,000 seeds. A planted bug shows that each but the second can fail.

Three false alarms. The simulated broken machine could turn a token into the end token without ending the answer, which no hub can, and the wording then said `stop`
in the middle. And an acknowledged stream that no coordinator ever drove costs nothing, by design. And the usage check once demanded
the charge for a list that was confirmed while its reading was under way.

## Then the stages

| Option | Why |
|---|---|
| One object for both nodes | Impossible: a request is on its API lane and at a coordinator at once, and may visit several |
| An enum in each of the four | The lane would still have two accounts of one request |
| Keep refused trips in the relay until they are forgotten | One account, but every other part would look it up by id |
| **One enum for both nodes; the request owns its `Trip`, and the relay only points to it** | A trip outlives its refusal, so it can be sent again without a copy, and alone knows whether it may be saved |

What was left of `Entry` was not stages but three things that run beside them: the lease against erasure, the key's slot, and the place in a list. Each is a class,
the slot with an enum of its own. `ClientReader` was two: a `Draft`, which exists exactly while a stream is open, and a `Reply` with six phases and one last message.
[The manual](#the-rules-in-0140) has the result. A change of stage is checked in release builds too.

## How it was shown to change nothing

The simulator hashes the time and size of every message and each byte of every answer, and prints the sum over its seeds.

| Step | Seeds | Traces |
|---|---|---|
| The coordinator's `Reader` | 1,500 | The same at the first try |
| `Trip`, `OpenRequest`, `Lease`, `SlotHold`, `ChoiceList` | 2,500 | The same, once three differences were taken out again |
| `Draft` and `Reply` | 2,500 | The same at the first try |

The unit tests passed at once with all three differences, so they alone would have shown none. Each was a bug in the old code that the rewrite had mended in passing. They were put back, and then
mended with tests: [a list's choices stopped counting, and a trip could be sent twice or take an old answer](bugs/gaps-that-the-request-stages-showed.md).

**Guessed wrongly.** The last difference looked like an entry that was both `interrupted` and `attached`, which the flags allowed. A probe showed that this never happened in those seeds.
Dumping the messages of both builds and comparing them found the cause in one try, and should have come first. The base for the comparison had that state mended too.

**Not covered.** The simulator has one group, so searches, held trips and moves between groups rest on `relay_test.cc` and the cluster tests. It revokes no key, asks for no scores, and
sends no dated prompts. The speed was not measured; a token takes the same two look-ups on its lane as before.

## The rules in 0.14.0

A request about one stream has one state machine, `RequestStage` in `src/protocol/request_stage.h`. Its API lane keeps the stage in a `Trip`. While
that says `kSent` or `kReading`, a coordinator keeps it too, in a `Reader`. A change that `may_follow()` does not list stops the process.

```
API lane     kInLine -> kSearching -> kSent ------------------------------------> kReading -> kEnded
                ^                     ^  |                                           ^   \--> kInterrupted
                |             kHeld <-+  v                                           |    \-> kOver
coordinator     |                     kArrived -> kQueued -> kFindingRoom -> kOpening -> kConfirming
                \-- another round                                               \------> kCancelling
```

| Stage | It waits for | For at most | Then |
|---|---|---|---|
| `kInLine` | Another choice of its list to make room | `stall_timeout_s` if streamed | 429 |
| `kInLine`, if it is flex | [Spare capacity](../docs/internals/scheduling.md#queues) | `deadline_s`; `stall_timeout_s` if its group computes nothing | 429; 503 |
| `kInLine`, before its [last token](#lists-that-end-together) | The other choices of its list to get as far | Until twice `stall_timeout_s` before its deadline | It ends alone |
| `kSearching` | The groups that may have its `Idempotency-Key` | `kHoldTime` at each coordinator | 503 |
| `kSearching`, while its key is [claimed for another id](../docs/reference/scaling.md#idempotency-keys) | That attempt to be saved, or its claim to be withdrawn or to lapse | `stall_timeout_s` | 503 |
| `kHeld` | A word from a coordinator of another node | Until that counts as silent | Another coordinator or group |
| `kSent` | The stages below. A gateway also waits here while no coordinator takes it | `kHoldTime` for the latter | 503 |
| `kQueued`, `kFindingRoom` | Admission, and room in the caches | `queue_timeout_s`; `kHoldTime` in an outage | 429; 503 |
| `kOpening`, `kConfirming`, `kCancelling` | A majority | `kHoldTime` each, and `queue_timeout_s` plus twice that from its arrival | 503, which may be `outcome_unknown` |
| `kReading` | The next token | `stall_timeout_s` | `stalled` |
| `kEnded`, `kInterrupted`, `kOver` | Its client to take the answer, or a stream that holds its slot to end | | |

A **round** takes a trip from `kInLine` to its last message, through as many coordinators as that needs. Another follows for a choice or a flex request that found no room, for a
background request whose outcome is unknown while its client waits and for up to `stall_timeout_s`, and to watch a stream that still counts against its key.

A keyed request is dated at most `kSearchLife` (6 s) after its search began. It goes back to `kSearching` if that makes it late, or if a gateway has had to wait for its group.
Once it has searched again, a gateway gives it `kLongestHoldUp` for each coordinator in all, and then refuses it.

A POST keeps its body until it is acknowledged. With nothing sent to its client, it is withdrawn and parsed again:

- when it leaves a line or is refused unsaved, if its model's name or the keys' groups have moved meanwhile. It keeps its key's slots.
- when its `Idempotency-Key` leads to a stream of another model, if it is a list or this model would refuse it. A keyed list sends its first choice alone for that reason.

### Lists that end together

A retry of an unstreamed list needs every choice, and each one's retention runs from its ending. So if the list has an `Idempotency-Key`, and a retention shorter than `deadline_s`,
each choice stops before its last token and frees its room and its slot. Once all have, another round reads each to its end.
The coordinator keeps that token in memory meanwhile. A retry or a release at another coordinator computes it again, with the rows that are no longer cached.

### Who owns what

| Fact | Owner |
|---|---|
| The stage, the order to send, and whether it may be saved | `groups/trip.h` |
| Which coordinator gets it, and when to leave one | `groups/relay.h`, `groups/watch.h` |
| The stream as far as it has come, and its words | `api/requests/draft.h` |
| What the client has been sent, and the memory for that | `api/requests/reply.h` |
| Whether it may still be sent a stream that could be erased | `api/requests/lease.h` |
| How long it counts against its key | `api/requests/slot_hold.h` |
| That all choices of a list begin, or none is charged | `api/requests/choice_list.h` |
| Its body and model, until it is acknowledged | `api/requests/origin.h`, `api/lane/ordering.cc` |
| The time that dates it | `groups/lane_time.h` |
| Its turn for its key's slots, before it has a trip; for spare capacity | `api/keys/slot_lines.h`; `api/requests/flex_line.h` |
| Its turn at a coordinator | `coordinator/admitting/intake.h` |
| `kHoldTime` (3 s), and `kLongestHoldUp` (9 s), by which an order can be late | `protocol/time_limits.h` |

`OpenRequest` holds one request's parts together, and `Readers` gives each its messages and turns.

### Changing it

A new wait is a new stage: add it to the enum and to `may_follow()`, keep its data in a struct of its own, and give it a row above.

`moehub_sim` runs all of this except parsing, and prints a sum of its traces, which cover every message and each byte of every answer. To show that a change
alters no behaviour, compare that sum before and after:

    build/moehub_sim --first 1 --seeds 2500 | grep traces
