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
[The manual](../docs/requests.md) has the result. A change of stage is checked in release builds too.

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
