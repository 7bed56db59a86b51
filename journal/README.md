# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Its figures are those of its time. Some entries end with their mechanism's full rules in 0.14.0. The [manual](../README.md#documentation) describes today's product, and each bug has an entry in [bugs](bugs/README.md).

## Speed

| Entry | Decision |
|---|---|
| [The main job](main-job.md) | Judge the design by the p99 gap of the Fernhollow run, against one round trip a layer |
| [One engine](one-engine.md) | Make the batch the unit, let a small worker's lane compute, and run crowds to a clock |
| [The roofline](roofline.md) | Count what a token cannot avoid, and compare builds in alternating slices |
| [Layouts](layouts.md) | Keep attention with the experts, and forward steps from worker to worker. Its batching is superseded |
| [Placement](placement.md) | Fix the cut of the model, and let only the holders of its parts change |
| [Experts in step](experts-in-step.md) | Keep workers in step, so that each large expert is read once for all streams |
| [`full` on uneven machines](uneven-machines.md) | Runners tell their own pace, and preflight deals quick and slow machines to every span |
| [Links](links.md) | Write one encrypted message for each wake-up, and hold injected delay at the receiver |
| [Even gaps](even-gaps.md) | Keep a small reserve of saved tokens for each reader |
| [Kernels](kernels.md) | Write the kernels once for three instruction sets |
| [Sharing a layer](sharing-a-layer.md) | Split a layer among threads so that they seldom touch each other's cache lines |
| [Short rows](short-rows.md) | Tune the kernels for a small model's short rows. Its scheduling is superseded |
| [Cores](cores.md) | Give each worker's lane a core of its own. Its side thread is superseded |
| [Long prompts](long-prompts.md) | Keep every span and thread busy with one prompt, and skip its unread last layer |
| [Cache memory](cache-memory.md) | Take attention caches from a pool of huge pages |
| [A quick build](quick-build.md) | Link spdlog and fmt, and leave the portable kernels rolled |
| [The peer](peer.md) | Compare with llama.cpp at its best settings, one copy on each core |
| [Runs at real size](real-size-runs.md) | Measure the job in two shapes, beside a roofline from the same run |
| [A round without waiting](waiting-in-a-round.md) | Send prompts in slices, and plan each layer's owners from measured rows. It supersedes the owners of "Experts in step" |
| [A split head](split-head.md) | Put the output head with the spans, and find a token in three exchanges |
| [One team for a layer](one-team.md) | Deal tasks in runs, let the lane compute, and overtake a thread that has lost its core |
| [Wide links](wide-links.md) | Share a lane's links among its worker's threads, and poll while there is work |
| [Staged products](staged-products.md) | Copy rows into each instruction set's order, and list what does not fit the fast sum |
| [Attention in sheets](attention-in-sheets.md) | Take many queries through the positions, a chunk at a time |
| [Crews](crews.md) | Split each slice of a prompt over several runners, and even out runners by their work |
| [Longer sums](longer-sums.md) | Widen AVX2's 16-bit sums less often |
| [Short attention](short-attention.md) | Give short contexts a light kernel, and lay a stream's pages side by side |
| [Dropped fetches](dropped-fetches.md) | Attend page by page, and ask for each line twice |
| [The small model's rate](small-model-rate.md) | Leave mirrors and batches as they are, since cheaper lanes made no more tokens |
| [The runs behind 0.12.0's figures](release-runs.md) | List every run, and fix beforehand which count as disturbed |
| [The small model's first token](small-model-first-token.md) | Keep decoding off the threads that have a prompt |
| [AMX without the processor](amx-without-amx.md) | Test the tile code against a plain twin, and its instructions through a signal handler |
| [Where the time goes at full size](where-the-time-goes.md) | Change how machines are coordinated, since on 16 of them they mostly waited |
| [Tracing a round](tracing-a-round.md) | Time a layer's phases in every worker, and emulate 16 servers by slowing the wire |
| [Runners draw](runners-draw.md) | In one stage, let a runner draw its own tokens under a permit. It lost with several spans |
| [Two micro-batches](two-micro-batches.md) | Plan each round with one function, and divide the runners where the wire is slow |
| [The new round, measured](the-new-round-measured.md) | Compare the whole with 0.13.1. It gains on a slow wire, and misses its floors |
| [Compact replies](compact-replies.md) | Send an expert's output unweighted, in half the bytes |
| [Cheaper messages](cheaper-messages.md) | Give OpenSSL a quicker AES-GCM |
| [Planning the round](planning-the-round.md) | Choose the layout of large experts by its p99 gap |
| [One schedule](one-schedule.md) | Run a layer as stages that any thread can finish. It supersedes the rounds of "One team for a layer" |
| [Even fetching](even-fetching.md) | Fetch weights a line at a time, check a product's own loads, and use AMX by default |
| [Following the trace](following-the-trace.md) | Let nothing interrupt routed experts, and begin a round without the streams that are moving |
| [Unpacking in registers](unpacking-in-registers.md) | Unpack 4-bit weights by one look-up, and fetch to suit the processor |
| [Fused deliveries](fused-deliveries.md) | Do SwiGLU and packing inside the products, and start a schedule while it is listed |
| [Fetching for the small model](fetching-for-the-small-model.md) | Fetch small experts a line at a time |
| [Speculation](speculation.md) | Guess from a stream's own text, and keep guessed rows past the cache's length |
| [Bad peers in step](bad-peers-in-step.md) | Measure what each worker's links cost a layer, and keep a wide team's messages linear |
| [Long contexts in step](long-contexts-in-step.md) | Size a long prompt's slices by time, and give it no planned place |
| [The tuned round, measured](the-tuned-round-measured.md) | Compare the whole with 0.13.1 again. It has gained, and still misses its floors with AVX2 |
| [A quick reference](quick-reference.md) | Check an answer by using it as a guess |
| [The new round on 16 machines](sixteen-machines.md) | Compare it with 0.13.1 at full size. The rate rises a little, the p99 gap does not fall, and wider groups are slower |
| [The runs behind 0.14.0's figures](figures-of-0140.md) | List every run, and say where the time of each missed floor goes |

## Safety

| Entry | Decision |
|---|---|
| [Replication without a leader](replication-without-a-leader.md) | Merge records by length, and vote only on endings |
| [The stream store](stream-store.md) | Write one RocksDB key for each commit of all streams |
| [Tagged fields](tagged-store.md) | Give stored values tags, and convert earlier formats once, under new keys |
| [The shape of the records](shape-of-the-records.md) | Split the record table and the replica by job |
| [The ledger](ledger.md) | Replicate rows that merge without a vote |
| [Damaged disks](damaged-disks.md) | Keep what can be read, and refill the rest from the peers |
| [Erasing](erasing.md) | Erase by a mark that only spreads, with no vote |
| [Erasing follow-ups](erasing-follow-ups.md) | Save what each turn copied, and let an erasure cover its copies |
| [The dates of a `DELETE`](dates-of-a-delete.md) | Let the stream's group give two dates, which no later step renews |
| [Sleeping nodes](sleeping-nodes.md) | Count a suspension in every lease, age and date |
| [Lost caches](lost-caches.md) | Keep a third copy in memory and checkpoints on disk |
| [Cuts between workers](cuts-between-workers.md) | Send steps round a suspect link through the hub |
| [Checking the promises](checking-promises.md) | Judge every tool's history with one checker |
| [Limits that remain](limits-that-remain.md) | Mend each limit that allows a loss or a leak, or say why it stays |
| [The simulator](simulator.md) | Run the real actors and real arithmetic from one seed |
| [The cost of the fixes](cost-of-the-fixes.md) | Keep every fix of 0.8.0, for about 2% of the rate |
| [Real machines](real-machines.md) | Test power loss under the real store, and probe connections that may be dead |
| [Racks and sites](sites.md) | Give a group one failure domain, and spread its coordinators first |
| [Guests](guests.md) | Save a stream in its own group, and let any group's coordinator host its computing |
| [Upgrades that roll](rolling-upgrades.md) | Tag all but the hot messages, and begin a store format when every member reads it |
| [One release back](one-release-back.md) | Serve beside one release, and read the stores of all |
| [Rounds of two releases](rounds-of-two-releases.md) | Link only one release's workers in a group in step |
| [Proved disks](proved-disks.md) | Keep the write counter outside the disk, so that a restart needs no absent peer |
| [A restore fences the past](a-restore-fences-the-past.md) | Restore no stream unasked, and take no proof or cancel from a log |
| [What groups keep for each other](what-groups-keep-for-each-other.md) | Let groups give each other back erasures and removed groups' usage |
| [The parity of weights](parity-of-weights.md) | Have each product read its weights again, and test their parity |
| [The parity of cache rows](parity-of-rows.md) | Give each row a parity, and check it wherever the row is used |
| [Stopping for a flipped bit](stopping-for-a-flipped-bit.md) | Exit at once, and stay down after three flips in a day |
| [Audits](audits.md) | Have holders repeat samples of each other's work, and let a third settle a mismatch |
| [A large store](large-store.md) | Pack the index of finished streams, and compare sums in buckets by time |
| [The engine's invariants](engine-invariants.md) | Assert only what no message can break, and keep the tuning numbers together |
| [Sanitizers and fuzzers](sanitizers-and-fuzzers.md) | Record what ran on which commit, and what it found |

## Models

| Entry | Decision |
|---|---|
| [The arithmetic](arithmetic.md) | Use integers throughout, in steps that fit a vector of 32-bit lanes |
| [Trained weights](trained-models.md) | Widen the values and mix each block, so that a trained model survives int8 |
| [Balancing channels](balancing-channels.md) | Even out only channels that are far out, by powers of two |
| [Version 4 of the arithmetic](arithmetic-4.md) | Mix the whole row, add it up in one sum, and hold 4 bits as a code times a small factor |
| [Importing gpt-oss and GLM](importing-families.md) | Describe each family once, and recover MXFP4 exactly from floats |
| [Latent attention](latent-attention.md) | Let each layer describe its cache rows, and use the folded form everywhere |
| [Weights from peers](weights-from-peers.md) | Fetch a model's files from other nodes, on a link of their own |
| [Outdated folders](outdated-folders.md) | Refuse only the requests that an old folder would get wrong |
| [Jinja](jinja.md) | Keep our own interpreter, and give it Python's values |
| [Text](text.md) | Interpret chat templates, and save scores as tokens |
| [The model folder](model-folder.md) | Name and check a model without reading its weights |

## Serving

| Entry | Decision |
|---|---|
| [Admission](admission.md) | Queue requests unsaved, and start the key with the fewest streams first |
| [A request's stages](request-stages.md) | Give a request one stage on its lane and one at its coordinator, instead of flags |
| [The HTTP front](http-front.md) | Render events by hand, and only when the socket can take them |
| [HTTP limits](http-limits.md) | Bound bodies and descriptors across all connections |
| [The gateway](gateway.md) | Resume for plain clients, by the relay that groups already use |
| [Groups](groups.md) | Relay readers between groups, and spread their loads by gossip |
| [Scaling](scaling.md) | Compare each size with separate groups on the same machines |
| [Usage and status](usage-and-status.md) | Call only outliers slow. Its counting of usage is superseded |
| [Exact usage](exact-usage.md) | Count records instead of events. Its notes on streams with no ending are superseded |
| [The longest copy](longest-copy.md) | Charge a stream without an ending for its longest copy. It is superseded |
| [Unsaved tokens](unsaved-tokens.md) | Have members note what they held, and charge a stream without an ending for its saved tokens |
| [One key, one request](one-key-one-request.md) | Let an `Idempotency-Key` name one request, and refuse any other body |
| [Keys](keys-as-cluster-state.md) | Replicate only what is taken away, and serve users on a majority's lease |
| [A key's limits](limits-of-a-key.md) | Let one coordinator decide for each key, and two more keep the counts |
| [Cached tokens](cached-tokens.md) | Hold the prefix first, and save its length with the request |
| [Schemas](schemas.md) | Compile a schema to a deterministic automaton, and save that with the stream |
| [Tool calls](tool-calls.md) | Make reasoning and calls a function of the saved tokens |
| [Deciding calls](deciding-calls.md) | Decide a call only when it is known |
| [One idea of a call](one-idea-of-a-call.md) | Let the grammar and every reader agree on where a call begins and when it is whole |
| [XML calls](xml-calls.md) | Read Qwen3-Coder's calls, and offer the model no hosted tool |
| [Codex's tools](codex-tools.md) | Show namespaces and custom tools to the model as functions |
| [Deploying](deploying.md) | Install, change and upgrade with one command that can be run again |
| [Many groups](many-groups.md) | Leave gossip and `DELETE` as they are, since neither grows faster than the cluster at any node |
| [One budget](one-budget.md) | Steer flex work, prompts, a clock and admission by the group's step time. It supersedes the cap of "Admission" |
| [The budget on many machines](budget-on-many-machines.md) | No group collapses past capacity, but the p99 gap has no slack |
| [Several models](several-models.md) | Give each group one model, and let it save streams of any |
| [Rows across groups](rows-across-groups.md) | Send a request to the group that has its rows |
| [Measured delay](measured-delay.md) | Choose routes, holders, coordinators and groups by their links' round trips |
| [Shared blocks](shared-blocks.md) | Keep caches, prefixes and checkpoints in one store of hash-named blocks |
| [A newcomer's trial](a-newcomers-trial.md) | A model installs a cluster from the manual alone, and tries to break `deploy` |

## Superseded

These describe the engine that 0.7.0 replaced.

| Entry | Decision |
|---|---|
| [The standby](standby.md) | A mirror held a copy of each step, and ran it when the primary fell silent |
| [First tokens](first-tokens.md) | A prompt had two passes on their way |
| [The medium model](medium.md) | A worker's lane and its threads shared each batch |
| [One busy copy](one-busy-copy.md) | On one machine, one holder of each span did all its work |
| [Convoys](convoys.md) | Streams went round the busy copies in a few large groups |
| [The full model](full-model.md) | The engine's waits were scaled to a large model's layers |
| [Earlier trials](earlier-trials.md) | The measurements and fault trials of that engine |
