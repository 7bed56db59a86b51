# Checking the promises from outside

## The problem

The promises are about what clients see, and three tools produce such records: the simulator, `moehub bench` and
`moehub chaos`. A checker for each would drift apart, so there is one (`src/load/history.h`), over plain structs,
with the reference passed in as a function. Its unit tests break each rule in turn.

## What is promised, and what judges it

A model that wrote none of the product made this list from the requirements and the manual. Rules and trials are those of `tests/independent`.
Where that does not reach, the last column says why, and names the product's own test in `tests/cluster`. Such a promise has had no independent check.

| The requirements | Rules | Trials and faults |
|---|---|---|
| A received token is saved, and the stream resumes at the next index | `saved`, `order`, `replay` | `everything`, `lonely_disk` and `damaged_in_a_crash` read it back with no worker running. Writes that were never synced need root to lose: `test_power_loss.py` |
| An answer is bit-identical to the reference | `reference`, with logprobs | All. The reference is the last release's, except for a latent model, which that lacks |
| Tokens arrive in order, without gaps | `order` | All |
| Without a layer or a majority, streams pause or get an error | `experts`, `majority`, `reference` | `no_layer`, `no_majority`, `long_outage` |
| An acknowledged request ends with an answer or an error | `never_silent`, `progress` | All |
| 400 streams get 25 tokens/s, and one bad worker does not set the pace | None | No rule judges speed. `bench/` measures it |

| [The guarantees](../docs/guarantees.md), beyond those | Rules | Trials and faults |
|---|---|---|
| No single flipped bit changes a token or a cached block | `reference`, `no_crash` | `flips`, `flips-step` and `latent` flip weights and KV rows. Tables are too small to hit from outside, so only unit tests flip them |
| One ending, at one length | `one_ending`, `fresh` | Racing cancels everywhere; `deadlines`, `wiped_witness` |
| One stream for an `Idempotency-Key` | `idempotency` | All; `clashes`, `model-change`, `upgrade` |
| An erased or expired stream stays gone | `erased`, `follow_ups` | `forgotten_erasure`, `tenants-expiry` |
| Its text leaves disks and memory within five minutes | `wiped`, for KV rows on disk | `erased_rows`. Stores and memory: `erasure/` |
| A 200 from `DELETE` covers follow-ups | `follow_ups` | `tenants` |
| Every read has the same `created`, `cached_tokens` and calls | `created`, `cached`, `calls`, `replay` | `dated`, `tools`. No trial's model reasons |
| An answer with a schema or a forced call is valid | `valid`, `calls` | `tools`, `split`, `guessing`. Only two schemas are used: `test_schemas.py` has random ones |
| Usage counts each stream once, and never falls | `usage` | All but `cold` |
| A revoked key or lost role works nowhere | `revoked` | `tenants` |
| A key's limits hold for the whole cluster | `limits`, `queues`, `priority` | `tenants`, `flex` |
| An answer is that of the model that began it | `models`, `reference` | `models`, `model-change` |
| A cached prompt serves only its key or team, and its salt | `cached` | `talks` |
| Service returns by itself | `progress` | After every fault |
| One disk of three may be damaged, wiped or put back | `saved`, `unnoticed` | `damaged_store`, `lost_disk`, `refill` |
| A restart needs no absent peer, and a reboot loses nothing | `unnoticed`, `saved` | `restarts`, `reboots` |
| What a client sees of each failure | `undisturbed`, `unnoticed`, `sent_on`, `refusals` | All. Full disks: `moehub chaos` |
| A wrong clock stops only its coordinator | None | All nodes share one clock here. The simulator skews them |

| Using and operating | Rules | Trials and faults |
|---|---|---|
| Events and errors have the documented form, and keep-alives come | `refusals`, `order`, `never_silent` | All |
| Only its key can read, cancel or erase a stream | `ownership` | All |
| Choices use `seed + i`, and resume singly. A background stream ends unread | `reference`, `progress` | All |
| A gateway hides a coordinator's failure from a stock client | `plain_clients`, `replay` | `plain`, `rolling` |
| Guesses change no answer, logprob or usage | `reference`, `valid`, `usage` | `guessing`, `latent`. The metrics must show both accepted and rejected guesses |
| Rounds in step, micro-batches, slices and crews change no answer | `reference` | `step`. Counters and traces must show each |
| A node fetches its weights, past lost and damaged sources, and names only right files | `fetched`, `reference`, `progress` | `fetching`. Files and logs must show a fetch that was cut short, and a damaged source |
| An admin lists every unfinished stream without its text, and cancels as its owner would | `commands`, and every rule for a cancel | `watched-groups`, `step`, `guessing-spans` |
| A trace accounts for all of the workers' time | `commands` | The same |
| A drain or a rolling restart goes unnoticed | `undisturbed`, `unnoticed` | `rolling`, `drain` |
| An upgrade rolls, and can go back. A group in step pauses but fails no stream, in any order | All | `upgrade`, `cold` |
| A model or a cut changes with no refusal | `unnoticed`, `models` | `model-change`, `cut-change` |
| A rack or a site can be lost, and another group stands in | `unnoticed`, `progress` | `racks`, `sites`, `guests` |
| Slow links cost no answer | `unnoticed` | `lag`. That work leaves them is a matter of speed |
| A cached prefix outlasts its workers | `reused` | `remembered_prefix` |
| An audit never stops a sound worker | `no_crash`, `one_ending` | All |
| An audit finds a machine that miscomputes | None | It takes a special build: `test_a_bad_core.py` |
| Backups and restores; `moehub deploy`; HTTPS; `moehub batch` | None | They need hosts, units or an operator's files: `saved_streams/`, `operator_tools/`, `access/`, `test_batch.py` |
| Templates, tokenizers, tool formats, truncation, `echo` and the limits of a request | None | They do not depend on faults: `tests/trained`, `openai_api/` |

## Choices

**"Nothing delivered without a majority" is not visible as stated.** A token saved just before an outage may
rightly arrive during it, and a resumed reader may rightly get old tokens. So the rule has two sound halves. A
stream first submitted inside the outage may get nothing. A prompt reader that was open before it may get nothing
once all that was in flight has arrived, taken as 1 s. The injector records an outage only when it is certain: the
processes are confirmed dead, and no other worker has taken the layer on. A repeated `Idempotency-Key` POST dates
from its first attempt, even one that never learned the stream's id.

**Every answer is compared, from a bounded pool.** A long run delivers over 20 million tokens, too many for the
plain reference. A sample of streams could miss the few that a fault touches. So chaos draws from 2,000 distinct
requests. Repeats also exercise prefix reuse, at the price of fewer cold prompts.

**A full disk is a file size limit** (`prlimit` with SIGXFSZ ignored), which needs no privileges and no hook in the
product. The error is EFBIG, not ENOSPC, and the free-space check does not see it. Partitions have no such
trick, short of network namespaces or a proxy on every link, so they stay in the simulator.

**The load generator's users start out of step.** Shortening each first answer spreads the endings, but leaves
all contexts near 1,000 tokens until a whole answer has passed, which flatters a short run. So the first prompt is
lengthened by what the answer loses. A pause that is still open at the end counts as a gap for the same reason.

## What it found

| Finding | Fix |
|---|---|
| After one failed write, RocksDB refused all later ones, and the coordinator never served again | Reopen the store before the retry |
| With that fix, the process aborted: Debian's RocksDB asserts at the second failed write to its own log file | Its log goes to ours |
| On a busy machine every worker passed the fixed 2% share of hedged steps, so status named them all as slow | Compare with the median worker |
| GCC 12 miscompiled `if (co_await ...)` in two of the generator's coroutines | No `co_await` in a condition |

The first two are behaviour of the real store, which the simulator replaces with one in memory.

## Runs

`moehub chaos --layout L --faults N` at b36c690: `tiny`, 400 users, 5 cores of a heavily loaded machine. At that
commit faults were up to 0.4 s apart.

| Layout | Faults | Their time | Streams | Tokens | Resumes | Longest pause | Violations, failed streams |
|---|---|---|---|---|---|---|---|
| `spans` | 500 | 601 s | 50,323 | 23.9 million | 100,965 | 7.1 s | 0, 0 |
| `per-layer` | 500 | 565 s | 18,734 | 6.9 million | 87,597 | 7.2 s | 0, 0 |
| `mixed` | 300 | 380 s | 13,213 | 4.9 million | 73,337 | 9.9 s | 0, 0 |

Reading everything again and checking it took two to three minutes more.

## A long prompt is not silence

The `never-silent` rule allowed 60 s without a token or an error. A healthy prompt can take longer, and from outside it
looked the same as a dead one: both got only keep-alives.

| Option | Why not, or why |
|---|---|
| Count keep-alives as life | Not built. The API lane sends them by itself, so a stuck control lane would pass |
| A longer limit before the first token | Not built. It would pass real silence of that length |
| Tell the client of progress (chosen) | The control lane already knew when a prompt got further than ever before, since that holds off its own stall error |

It says so with an empty batch of tokens, at most every 5 s, and the client sees `: computing`. Only that comment
restarts the 60 s. It does not restart the client's patience, so a server that says it for ever still fails the stream,
and breaks `never-silent` when the stream is read again.

## Plain clients, checked from outside

`tests/independent` has a second client and its own rules, so that a mistake shared by the product and its checker can still show.
A client that resumes hides just what a gateway or a drain must not let happen, so it also runs the stock `openai` SDK with retries off.

| Question | Chosen | Instead of |
|---|---|---|
| What to record of the SDK | The bytes that it reads, and the text that it returns. Every older rule then applies, and a moved answer is compared byte for byte with a later reading | Its text alone, which would pass a repeated empty chunk or a wrong event number |
| When it may lose an answer | Only if the node that it called was killed, cut off or damaged. Those trials keep the default stall and drain times, and no fault outlasts them | A list of faults that must be hidden, which passes whatever nobody listed |
| How to cut a coordinator off | Its links go through an HAProxy, which is stopped | Network namespaces, which need root |
| When an erased stream may be unknown | From the moment that its erasure is sent | Its whole life. The simulator did that at first, and so excused a lost request that was to be erased later |

With the checksum of checkpoints taken out, 30 s of `--faults damaged_checkpoints` gave 57 violations of `reference`.

Four alarms were the check's own:

| Alarm | Cause | Now |
|---|---|---|
| No token for 6.8 s, with a stall timeout of 3 s | A replay said `: computing`, which rightly holds off the error | That restarts the stall timeout, but not a longer limit on the time without a token |
| Three coordinators silent together for 3 s | The check itself did not run | It records its own stalls, and leaves out one that ends a gap |
| Tokens without a majority | The shell that had started the check exited, and the kernel woke the frozen nodes of the orphaned process group | An outage ends by checking that its victims are still stopped |
| Events changed across an upgrade | The new release adds fields and orders them differently | Equal bytes within a release; across one, every old field keeps its value |

## Narrowing the excuses

Each excuse was later compared with the manual. The one for an upgrade stood, and these were wider than it allows:

| Excuse | It passed | Now |
|---|---|---|
| The check's own stalls | Any stall inside a gap, though no event was waiting at its end | Only a stall that ends the gap |
| `: computing` | The comment at any time | Not while a layer is missing. The manual now says that a moving queue sends it too |
| A damaged or cut-off coordinator | Any loss of an answer, also after a cut from the gateway alone | Only the documented error |
| A tolerated loss | Refused new requests, and any error during the repair | The rule `unnoticed` allows neither on the other nodes |

The check also gained several choices, reads without a majority, a peer's file as damage, and deaths during a salvage.
Seven of the next 37 runs failed, and none of them lost or changed a token:

| Runs | Failure | Cause and outcome |
|---|---|---|
| 1 | `outcome_unknown` with no `X-Stream-Id`, for `n` choices | The product's. Their ids are not all known by then, so it now says `unavailable` |
| 2 | Tokens 3 s into an outage | The check's. It dated a finished choice by the close of the connection, and now by that choice's last chunk |
| 4 | Time limits, with about 140 threads wanting 32 cores | Put down to starvation: separate clusters fell to a tenth of their pace in the same seconds, and the check stalled for up to 15.6 s. No limit was raised |

The figures in [the manual](../docs/internals/testing.md#results) are from the 23 runs after those: 15 at 876a586, and 8 at b9c9ab3, which differs
only for large experts in `spans`. They read 5.4 million tokens, and the SDK got 2,724 answers through a gateway.

Earlier builds of 0.7.0 went through 788 faults of `moehub chaos` in 14 runs. No stream failed, and the longest pause was 6.3 s.

## Shared blocks, a split head, queues and sites

0.11.0 replaced most of the engine and made the reference faster, so the two could have gone wrong together. With
`--upgrade-from`, every answer is now that release's.

| Question | Chosen | Instead of |
|---|---|---|
| How to see a wrong cache row | Compare logprobs too | Tokens alone, which a small error seldom changes |
| How to find an erased prompt on a disk | Send it to an idle cluster, and remember pieces of 64 bytes that are new in the files | Reading the labels, which trusts the format and misses rows that have lost theirs |
| How to hang a disk | A lease on each file, which makes a worker's `open()` wait. Workers' counters showed restores being given up | A FIFO, which also loses the file's contents |
| How to slow a link | Stop its HAProxy for 5 to 500 ms at a time | A steady delay, which `bench/slow_links.py` has. This check judges no gap under its time limits |
| Which models | Shapes, arithmetics, layouts and threads drawn by the seed | Only the presets, which the kernels were tuned to |

One build had three bugs planted: no checksum of rows, every claim vouched for, and no salt in a key's names. A run of 35 s
found the first two. It missed the salt, since one key seldom used two salts on a document. Each discussion now opens that way,
and 15 s gave 8 violations. Likewise the first cluster that was meant to displace streams had too much memory, as its counters showed.

| Finding | Outcome |
|---|---|
| A reading of usage lacked 6 delivered tokens, until a rolled-back coordinator had caught up | The reading waits for repair |
| `up --sites` was ignored | Mended |
| A site that was cut off kept its readers for 27 s. It had every layer, so its coordinator took its peers for dead | Missing workers count too. The rule `sent_on` is new |
| Its readers of another group's streams still waited up to 13 s. The first fix for that sent a reader away when a lagging coordinator lost its majority for half a second | It must have been cut off for 3 s |

Two alarms were the check's own. A key's request may wait past `queue_timeout_s` while its line moves, and may end with the 503 of an
outage that it waited through; `queues` now bounds that wait. And one `: computing` ended the excuse of a reader that waited for a later token,
though others were getting the earlier ones.

Before that last fix, 34 of 35 trials passed, with 24,395 streams on 14 crowded cores. The other one found it. No run lost or changed a token or a logprob.

## Guests, models and upgrades

These trials were written from the design, before the code. A layer is now taken from every group at once, since otherwise another group stands in.
With several models the reference is that of the model which the answer names, and a rule of its own says which names were possible.

| Finding | Outcome |
|---|---|
| While two releases served, or just after a switch of models, a second attempt with one `Idempotency-Key` got 503. If each side won a claim, every attempt did, for up to 26 s | A claim stands for a stream's id. Simultaneous attempts within a second of a switch still got one 503, so `model-change` failed in some runs. Its rule was not loosened, and [the later attempt now waits](bugs/claim-on-a-key-is-lost-or-refuses.md) |
| After a storm, in step, one or two resumed streams of a restarted coordinator were silent for 2 to 3 s while its others ran, in about one storm of fifteen | Not traced. [A refused call that waited 5 s](bugs/refused-call-waits-five-seconds.md) is a candidate; after that fix the longest in 40 storms was 1.8 s. Replays that queue at one runner are another, and [a call that was lost behind a hub](bugs/call-lost-behind-a-hub.md) a third |

The excuses for a key's line had been too wide: any 429 passed, as did any 503 of a request that had met an outage, and a 503 counted as the line moving. Each now needs its documented cause.

Two alarms were the check's own. A flat tool is shown to the model without its `strict`, so the reference must get the tools in the form that was sent. And one model's token ids were quoted to another with a smaller vocabulary.
Five runs broke only time limits, with 140 to 280 threads wanting the cores. Tokens then took 0.1 to 0.3 s in a whole cluster, or the check itself stood still for 40 to 60 s. No limit was raised.

## Tests that fail by chance

The suite ran in a loop on a crowded machine, and its newest cluster tests also with three clusters on three cores.

| Test | Cause | Outcome |
|---|---|---|
| A lagging coordinator behind a gateway | It assumed where six streams would go | It opens streams until one is there |
| Granite's tool tests, found by reading | Without a system message the prompt has the day's date, so the expected answers could change overnight | A fixed system message. `make chat` keeps its date and random seed: 150 samples of 150 named the right city |
| A prefix that outlasts its workers, found by reading | Two sleeps of a second | It waits for the labels, and for a coordinator to vouch |
| `wiped`, in the short trial | The check's own mix-up of files had copied the rows into another stream's slot | Those exact places are ignored |
| A `DELETE` that races with follow-ups | The product's: [a restart lifted the bar](bugs/restart-lifts-the-bar-on-follow-ups.md) | Mended |
| A key's limit while a coordinator dies | The product's: a key with three slots had four streams. It did not recur in 72 tries. Probably the deciding coordinator died before a new gateway's report had reached its heir | [Mended](bugs/heir-of-a-counter-grants-too-soon.md) |
| `limits`, in the short trial | Nodes got no processor for 3 s, with 200 threads waiting, which is a split | None |
| A conversion that is killed at each write | The harness saw a killed node dead, and then alive. It counted threads by listing them, and probably the listing ended early as one exited | It reads the kernel's count |

## A change of cut, and a real upgrade

With 0.12.0 there was at last a release to roll from. The trials now also go back to it, follow every step of a change of cut, send tools' results back, and look for erased rows on `per-layer` coordinators.

| Question | Chosen | Instead of |
|---|---|---|
| What a removed group's streams may answer | The trial has a short retention and waits for it, as the manual says | A new excuse for their 404s |
| How to judge a turn with a tool's result | The template prints calls and their ids, and the reference gets the turns as a chat | Asking the cluster for the prompt. With a wrong id in the reference's, only 5 of 16 such turns differed, since a schema leaves a random model little choice |

| Finding | Outcome |
|---|---|
| Every `DELETE` got 503 for 7 s after a group was removed | [Mended](bugs/delete-waits-for-a-removed-group.md) |
| So it does until an added group runs | Nobody can know that a silent group has saved no follow-up. The guarantees said so, and now the procedure does. `unnoticed` excuses just that |
| Of 36 planted bugs, `moehub chaos` missed the one that skips a block's checksum | It flipped one bit in a file, which had come to hold hundreds of blocks. With a bit in each KiB it caught the bug in 3 runs of 3 |

A rehearsal of all 59 trials, with 120 to 180 threads waiting on the machine, failed `guests-mixed` and `guests-per-layer` on time limits alone. Their streams were moving, at 5 to 10 tokens/s. Both pass every link through two proxies. No limit was raised.

## The last check

All 59 trials and six runs of `moehub chaos` passed on 0.12.0's final source. The check had been begun twice before, and was stopped each time because the source changed. Of those 69 trials one failed, `upgrade-back`, and no later change was aimed at it.

| Rule | What happened | State |
|---|---|---|
| `usage` | A reading had 465 of 469 delivered tokens, and the next had them all. The last four were on A and B. Both were killed, A's store was damaged, and A ran with the lagging C. C, which ran 0.11.0, held the reading until just after B returned | Open, with no test. A guess from reading `Usage::read`: it waits for the repair of a longer copy only while some member is not trusted. Here all three had just become current, and perhaps only B had the tokens yet |
| `undisturbed` | `moehub drain` refused a coordinator | The refusal was right: the link between the other two, which passes through two proxies, was broken for 0.8 s. Why it broke was not traced |

## Results of 0.12.0

These ran with 0.12.0, on 22 busy AMD Zen 5 cores. The independent check took its reference from 0.11.0, and rolled from it.

| Check | Result |
|---|---|
| `tests.independent --seconds 25`, 398 faults and changes in one run of each of the 59 trials | No rule was broken in 23,459 streams |
| 132 runs of those trials, on the builds just before | Three failed. In `upgrade-back`, [a reading of usage lacked four tokens](#the-last-check) and a drain was refused. Two `guests` trials broke only time limits, on an overloaded machine |
| 106,000 seeds of the simulator, 48,000 with `--long-faults` | Two failed, by bugs that 0.13.0 fixes |
| The cluster tests under ASan and UBSan, with 0.11.0's sources | No report; the vector kernels are checked only for the heap. One test of 687 computed more of a shared prompt than it allows |
| Nine tenths of them under TSan | No race. Two reports of a double lock within RocksDB are untraced, and three runs of `moehub chaos` failed, with no wrong token |
| Each fuzzer for four minutes, before the last fixes | No finding |
| The 59 trials' longest pauses through a gateway | 1.7 s for a group's lost layer, and 1.0 s for all its workers; 0.3 s for a site or rack; 0.1 s for a change of model or cut; 0.6 s for an upgrade |
| `moehub chaos --faults 30 --users 100`, in each layout with one group and with two | None of 9,335 streams failed, and the longest pause was 3.0 s |
| Planted bugs, on earlier builds | All 36 are caught: 33 by the simulator and 3 by `moehub chaos`, which missed one until it damaged checkpoints more heavily |

## Results of 0.13.1

These ran on the last builds of 0.13.1, side by side on 32 overloaded cores. The independent check took its reference from 0.13.0, and rolled from it.

| Check | Result |
|---|---|
| `tests.independent --seconds 45`, one run of each of the 59 trials | No wrong or lost token. [Three failed](bugs/keyed-requests-get-503-in-a-roll.md), by refusals or silence |
| The cluster tests under ASan, UBSan and TSan | [A few fail](bugs/untraced-failures-under-sanitizers.md). The vector kernels are checked only for the heap |
| Each fuzzer for four minutes | No finding |

## The check of 0.14.0

A model that had written none of the release ran 16 trials on 594ebaed and 47 on 177ba487, each with a fresh seed. The host had two to five runnable threads for each core.
`large`, `large-spans`, `long`, `medium` and `fernhollow-per-layer` did not run. Four of the five runs of `moehub chaos` had `--users 100 --distinct 400`.

| Trial and seed | What failed | Verdict |
|---|---|---|
| `cold`, 30414 | A 503 for another body with an old key | [A bug](bugs/old-key-with-another-body-gets-503-after-a-retry.md), which repeats at will |
| `upgrade-back`, 423085 | A drain was refused | [A link had broken](bugs/links-break-soon-after-a-start-on-a-busy-host.md), for a reason that was not traced |
| `tenants-groups`, 54035 | An unstreamed answer took 41.6 s, and `limits` judged nothing | The overload. The stream ran at 9 tokens/s, like those beside it, and its longest gap was 1.2 s |
| `tenants`, 302624 | `limits` judged nothing | Outages took so much of the 45 s that a key never reached its rate |
| `restarts`, 346031 | A 503 just after a recovery | The new rule was wrong, as below |

**Restarts.** The check had no written excuse for them. But after a restart beside an absent peer it demanded only that streams move, which 0.13.1 did too.
And since [the page](proved-disks.md), none of its trials met a reboot. So `restarts` now demands cancels, erasures, follow-ups and usage, and `reboots` takes the page away at each start.
The new fault, run with reboots, fails with 36 refusals. A reading of usage can then take over 8 s to fail, since it waits for the one before it.

The new rule at first allowed no error from the moment that service returned. But two coordinators that restart without the third take 2.8 s to trust their clocks, in 0.13.1 too, and a gateway holds a request for 3 s.
So a request from the outage failed 0.02 s into that period. Such a request may now fail within the slack. Another model checked that change.

## The new engine

No trial had reached one stage under load, guesses, a latent model, fetched weights, flipped bits or an admin's commands. A model that wrote none of them added 19 trials.

| Question | Chosen | Instead of |
|---|---|---|
| How to know that a mechanism ran | The trial names counters, log lines or traces that must appear. Every node is read every 0.4 s, since a kill loses its counts | Trusting the configuration. The plan chooses micro-batches and crews by measured times, so no setting forces them |
| How to get guesses accepted | Biases that confine an answer to a few tokens, with the end token among them | Repetitive prompts, which random weights do not copy |
| How to afford many streams in step | A few long bodies, each time with a new `cache_salt`. The reference answers each once | Checking a sample |
| How to stop a fetch halfway | Freeze the worker at its first file, and count its files then and at the end | A library that holds up `rename`, as the product's own test has |
| How to flip enough bits for one to be used | Up to eight, each in another place of its byte, so that none can cancel | Any number at random, which goes beyond the promise |
| How to judge an admin's cancel | It enters the record as its owner's, so every older rule applies | New rules |

### The first pass

All 80 trials of that time ran on ddc8869f, in 89 runs of 25 or 30 s, with the reference of 0.13.1. The host had 32 Zen 5 cores and 100 to 280 runnable threads.
They had 28,965 streams, 3.2 million tokens and 596 faults. No token was wrong or lost. Nine runs failed:

| Trial and seed | What failed | Verdict |
|---|---|---|
| `cold`, 753692 | A 503 for another body with an old key | The product: [a known bug](bugs/old-key-with-another-body-gets-503-after-a-retry.md) |
| `tenants-expiry`, 458598 | `limits` judged nothing | The check, as [below](#the-last-pass). I first blamed the overload |
| `upgrade-split`, 830890 | The cluster did not become whole | The check. It rolled a group in step node by node, which the manual rules out. That model now rolls in `spans`, and `upgrade-split-step` takes the manual's steps |
| `latent-spans`, 741537 | Erased rows seemed to stay for five minutes | The check. A mark of 64 bytes fits within one latent row, and a first layer's latent depends only on its token. No label named the erased streams, and 815 of 2,029 pieces of that file were in several slots. Latent marks now have 800 bytes |
| `upgrade-step`, 562338 | A draining coordinator ran on for 25 s | The check. It was rightly finishing answers, at 5 tokens/s. The wait now lasts while tokens come |
| `guessing-spans`, 986883 | No guess was counted | The check overlooked the metric's label |
| `step-one-batch`, 986883 | No command succeeded | The check's admin gave up after one outage. It now tries again |
| `fetching-mixed`, 504447 | No fetch was cut short | That fault had not been drawn. It now comes first |
| `step-overlap`, 402309 | No replay was counted | Its faults need not cause one. It now asks for lost runners and hedged calls |

`moehub chaos --faults 40` ran in step, with `--other-program`, and in `per-layer` with two groups. None of 7,570 streams failed, and no rule was broken. The longest pauses were 3.6, 2.3 and 10.8 s. The last was not traced.

### Pauses under overlapping faults

A stress run of 0.13.1 in step had seen a pause of 28 s. The aim is that none outlasts the faults by more than 2 s and the replay.
That run was repeated on ddc8869f: 40 streams on `scale` cut to 8 layers and 16 experts, with a kill, wipe, freeze, drain or cut every 1.2 s. All 1,486 answers were the reference's.

| Workers | Faults | Longest pause, s | Its longest part with at most two workers struck | With no node struck |
|---|---|---|---|---|
| 7 | 62 | 12.7 | 1.9 | 0.6 |
| 7 | 49 | 6.4 | 0.3 | 0.1 |
| 15 | 86 | 21.8 | 4.4 | 2.1 |
| 15 | 62 | 8.3 | 2.0 | 0.5 |

The last column flatters, since some node is nearly always struck. Drawing each stream's tokens against time showed more: after 14 of the 15 workers had been frozen, streams came back one by one, the shortest first.

| For 1.5 s | Prompts | The last stream went on after | Replays of 40 |
|---|---|---|---|
| All 15 are killed | 400 | 3.5 s | 2 |
| All 15 are frozen | 400 | 5.1 s | 13 |
| 14 are frozen | 400 | 12.0 s; with 0.13.1, 12.4 | 35; 30 |
| 14 are frozen | 900 | 0.2 s | 31, given up at the thaw |

So one survivor was worse than none, and only for short contexts. [Their replays stayed in its queue](bugs/short-replays-stay-at-the-last-runner.md), which is mended.
That probably explains the 28 s, whose record is gone. I had blamed only the limit of 512 rows, but some frozen workers had also been told to drop their rows.

### The last pass

All 81 trials ran on 184ecf6d, in 85 runs of 35 s, with 45 to 360 runnable threads. Later changes to `moehub deploy`, preflight, `src/groups/relay.cc` and a few texts were not checked.
They had 32,405 streams, 3.6 million tokens and 645 faults. No token was wrong or lost, and no node died unasked.

| Mechanism | Times, at least |
|---|---|
| Guessed tokens that were accepted; rejected | 46,854; 30,903 |
| Passes in a second micro-batch | 17,878 |
| Traces that showed one micro-batch; two | 21; 73 |
| Slices that a crew shared; gave up | 553; 58 |
| Fetches; those cut short; damaged files that a source offered | 334; 3; 46 |
| Nodes that stopped for a flip in weights; in KV rows | 6; 5 |
| An admin's lists, cancels and traces that succeeded | 378, 382 and 149 |

Six runs failed:

| Trial and seed | What failed | Verdict |
|---|---|---|
| `lag-mixed`, 981587; `sites`, 22161 | Streams had not ended within the time limits | The overload, at its peak. The check itself stood still for 29 and 19 s in all. Each unended stream was moving, with no gap over 2 s. Three unstreamed or SDK answers of `sites` were late too, and were not looked at singly |
| `tenants-expiry`, 606500; `models-tenants`, 708531; `guests-tenants`, 504719 | `limits` judged nothing | The check. Its hurried user sends one request at a time, and so may not use up its rate between outages: the first two got 26 and 24 answers. It was left as it is. The other runs with tenants did judge that rule |
| `guessing-one-span`, 314230 | No replay was counted | The check. No fault was sure to cause one. The four `guessing` trials now open with one that is, and ran again |

`moehub chaos --faults 40` ran in the same three ways. None of 9,652 streams failed, no rule was broken, and the longest pauses were 2.8, 3.7 and 7.5 s.

After 14 workers had been frozen for 1.5 s, the last stream now went on 0.7 s after the thaw. After all 15 had been frozen it took 0.1 s, and after all had been killed 2.4 s.
The third stress run was repeated, with 82 faults and 392 right answers. Its longest pause was 9.8 s, where it had been 21.8. That ended 4.8 s after a majority returned, while 14 killed workers reloaded and
all streams were replayed. Beside the 2.4 s that a restart of all workers costs, this misses the aim by 0.4 s. The same run had [a pause of 2.9 s with no fault](bugs/hand-over-pauses-some-streams.md).
