# Replication without a leader

## The problem

Every token must be on a majority of coordinators before a client sees it, at up to 100,000 tokens a second, and a
coordinator's death may pause its streams for 250 ms at most. Disks may come back empty or old.

The earlier design study tried Raft and set it aside. Its figures: about 190 ms to replace a leader with every stream
waiting, and about 1,050 of 2,150 acknowledged entries lost with one older disk beside one lagging member. It proposed
records that merge by length, with Paxos only for endings, and had model-checked that with every peer present. Raft was
not built again. The work here was to find where the proposal breaks. `docs/internals/records.md` has the result.

## One message for saves, promises and acceptances

The obvious form has request and reply pairs: save, prepare, accept, read. Each needs its own retries, its own wait for
the disk, and its own rule for answers of a member that has since restarted. Instead each member broadcasts what is on
its disk after each commit, and everything else is a pure function of the latest reports (`streams/replication/quorum.cc`).

The cost is six report messages for each round of commits, where replying only to the driver would take two. All
traffic comes to about 90 bytes a token from each member. In return a follower delivers as early as the driver, and
every member learns an ending without another round. The request and reply form was not built.

## What had to change in the proposal

These were found by reasoning, before the code was written.

| Gap | Change |
|---|---|
| A vote is interrupted, two members die and one returns. The record is sealed, the returned member may not vote, and the stream is stuck although a majority of disks is intact | "Carry on" is a ballot value. Saves count only among reports at one ballot. Simply letting an intact disk vote was rejected: after an unnoticed rollback it could cut delivered tokens |
| "New stream" cannot be told by the clock | A record carries each member's boot id at its creation |
| A wiped member that restarts looks intact | The suspicion is stored, with the boots since it began |
| An absent peer is greeted after the others were merged from | Merge from all again |
| With a short retention, a lagging or rolled-back member brings an expired stream back as unfinished | Tombstones while any member may lack the ending, and a check at start. Keeping every tombstone until the deadline was rejected, since memory would grow for an hour whatever the retention |
| Reports that give only a length let two drivers with different tokens each count the other | Reports carry a running hash |

## Lost disks and hidden endings

The first version let two double faults lose an acknowledged cancel. Reading the rules again found a third, which could
cut delivered tokens. Each now has a script in `catch_up_test.cc` that fails on the first version.

| Fault, with the witness away | What changed |
|---|---|
| A wipe that no peer within reach remembers, then a repeated key | It needed a peer that had caught up before the wiped member's first commit, or had never caught up. A member now remembers every peer once it is current, and a disk that has never caught up counts as lost |
| An unnoticed rollback, a repeated key, then a cancel | The record looked new, so it could be cut below tokens that the witness had delivered. A keyed record now counts as older on a member that is not current. The price is that it cannot be cancelled meanwhile |
| An unnoticed rollback | Cannot be closed: the two members within reach hold the same bytes as if the witness had died just before the cancel, and then they must go on. The cancel used to be dropped for good when the witness returned; it is now voted on again |

Three ways to close the last were set aside without being built. Acknowledging a cancel only from all members makes one
dead coordinator stop all cancels. Waiting for every peer after any restart gives up resuming unaided. Having workers
remember write counters fails in a power cut, which is when disks get restored.

Refusing keyed requests on every empty disk was set aside too, since a new group would refuse them until its last member
started, but [proved necessary](bugs/keyed-retry-at-two-empty-coordinators-undoes-cancel.md).

## What the simulation found

The first simulation passed 18,000 seeds at once, which proved little: of twelve bugs planted one at a time, five
survived 1,500 seeds. The second gives each seed its own mix of faults, loses messages by kind, strikes just after an
ending is shown, and reads the disks.

| Planted bug | First, of 1,500 seeds | Second, of 1,000 seeds | A scripted test fails |
|---|---|---|---|
| Count one report as a majority | 86 | 532 | yes |
| Report before the commit | 111 | 493 | yes |
| Never fold the log | 66 | 550 | no |
| A member that is not current denies a stream | 22 | 28 | yes |
| Ignore the seal | 22 | 10 | yes |
| Drop an earlier accepted value | 0 | 14 | no |
| Trust the disk at start | 2 | 4 | yes |
| Propose without the longest run | 2 | 3 | yes |
| Keep the reports of an earlier boot | 0 | 0 | yes |
| Greet and merge in one round | 0 | 0 | yes |
| A suspect disk saves older streams | 0 | 0 | yes |
| An intact disk cuts older streams short | 0 | 0 | yes |

The last four need several rare events in order, and only the scripts catch them.

The second simulation found three real faults:

- Opening a finished record read it again at each 40 ms retry. On a slow disk the reads piled up faster than they
  finished, and commits starved behind them (19 of 1,000 seeds).
- An accepted ending was counted only from members whose whole run matched. After a divergence none did, and the vote
  never ended.
- A diverged stream was ended at the proposer's saved count, on the guess that a broken machine deserves no better. That
  cut tokens which an absent member had delivered (8 of 6,000 seeds). It now ends as a cancel does, among members that
  hold the same tokens, and waits for an absent member when only that can tell which version was delivered.

Runs of 30,000 to 50,000 seeds then found rarer faults, all after a divergence: a report that paired a replaced run with
the saved count of its replacement; a member in the minority that kept winning the ballot; and runs that still grew, so
that two members with one version looked different. One seed in the last 50,000 had a broken member and a wiped disk
together, and changed a delivered token. No rule can recover it, so that pair is now outside the simulation's faults.

Skewed clocks, reordering and pauses found nothing. Expiry and declaring a member lost have scripts but are not in this
simulation.

## The rules in 0.14.0

### Saving

1. The member that drives a stream sends new tokens to every peer, and writes them itself.
2. Each member commits all streams' changes in one synced write, after gathering tokens for at most 3 ms. Once a commit has 48 MiB of requests, it fetches further ones later.
3. After a commit, a member **reports** each record's length, hash and place in any vote.
4. A member that holds the tokens and has reports from a majority counts them as **saved**, and may deliver them. If that majority needs a disk that may be an old copy, it first writes the count to its own log.

Any majority will do, so one slow disk delays nothing. To read a record, a member asks its peers for fresh reports and fetches from any that is ahead. It says that
a record is still running only once a majority holds no ending, and all that they hold is saved.

Every 250 ms a member also fetches the records in which a peer is ahead. It asks again after 500 ms, but a late answer still counts.
After a start it sends sums of the hashes of its finished records, erasures and ledger rows, in 2,048 buckets by time, and the peer lists only the buckets that differ. If most do, it lists finished records in the order of their stored keys. Until it is current
it fetches up to 256 records, or 1 MiB, at a time, and afterwards 16.

Unfinished records are in memory, up to 200,000 of them and `max_unfinished_mib` of requests. A finished one leaves about 120 bytes there, or 220 with a key, plus 16 for each [source](#follow-ups). The erasure that follows it takes 300, and its [charge](ledger.md#usage) 100 more until both have gone.

### Endings

A cancel, a missed deadline or a divergence is chosen by single-decree Paxos on that record, with reports as the promises and acceptances.

| Step | Rule |
|---|---|
| Promise | It **seals** the record: the member's reports no longer count as saves |
| Proposal | The highest accepted value, or else the longest run of tokens in the sealed majority. The proposer's own promise must be on its disk |
| Acceptance | Only together with the value's tokens. A ballot carries the last 64 and no request, and a member that lacks more fetches the record |
| Charge | A member that sees a value chosen first has a majority save [its charge](ledger.md#usage), and only then ends the record. So a cancel takes three commits |
| Takeover | A member calls a higher ballot if its record stays sealed, but not while it or a majority has yet to write the last one. It allows for its round trip to a majority, and doubles its wait each time |
| No right to end it | If the members within reach [may not](#starting) end the stream, the value is "carry on", which lifts the seal. The call stays saved, and nobody computes the stream until a later vote |
| Divergence | The stream ends with the version on which a sealed majority agrees. If there is none, members wait for all that are not declared lost, and end it at the tokens known to be saved |

A record can name the length at which it was cancelled before a [restore](../docs/operating/backup.md). No cancel or deadline is chosen below that
length, and the stream is computed up to it without a reader.

### Idempotency keys

A keyed stream's id and seed are a hash of the key and the parsed request. That includes the model, one spelling of numbers and nulls, and no time but a version 7 key's.
Attempts with one id can still differ in `created`, in spelling, in `cached_tokens` and in the date in their prompt. So the [vote](#endings) chooses one, which costs a second round trip and commit:

- A member saves its attempt together with the promise of a ballot, and proposes "carry on". The round is its time in seconds.
- The request is part of each ballot's value, so copies keep the one with the highest acceptance. A ballot carries its hash, and a member with another request fetches the record.
- A request that a majority has saved within its 3 s gets 3 s more for the vote.
- A request that took no vote counts as accepted, below every ballot. That is a random id's first copy, or one that an early release saved.
- A prompt with a date decides the tokens. So it is created and chosen only by a majority of [current](#starting) members, none of which can have forgotten another attempt.

A keyed copy that nobody has acted on may be a **stray**: an attempt that got nowhere. It takes tokens only once it has the driver's times, which come with the first claim or by a fetch.

Another body, model or version gives the same key another id. So the record, its ending and its erasure keep a **key mark**, and a majority is asked for that id or mark before a keyed request is saved. That costs a round trip.
A request joins a stream that has its id or either of its digests. If it finds only a stream with its key's hash, it gets 409.
A stream of 0.13.1 or earlier has only its id and its digest.

| Part of the mark | Stands for |
|---|---|
| Key's hash | The owner, the key and the choice's number |
| Digest | The owner, the key, the route, the choice's number, and the body's fields except `stream` and nulls. 0.8.0 to 0.10.0 left out `model` too, so a request for the lowest group's model also looks for that digest |
| Unsalted digest | The same without `cache_salt` |
| Epoch | The version, where each model name leads, and the groups that share keys |
| Old key | For a stream of 0.7.0 or earlier, which is found by the id that its release would have made: its owner, its key's time and its model. Under another model, a request that may be its retry is refused |

A search also **claims** the key for its id, in memory, until its request can no longer be saved. One that meets a claim for another id withdraws its own and waits. A request that ends surely unsaved withdraws its claim too.

A search misses an attempt that only an absent member holds. So once keys have moved, or the key has been sent under another id, such an attempt is denied when it is offered after its claim has lapsed.

A stream does not show every attempt that was sent under its id: a request may never arrive, or may join the stream of another body that parses alike. So a member that finds nothing first saves the digest, the key's hash and the id in [the ledger](../docs/internals/records.md#the-ledger), which costs a commit.
A `DELETE` of that id gives its erasure this mark, and a retry that has no stream of its own in any group joins the one with that id.

| Row of kind 34 | Its parts are | And last |
|---|---|---|
| No name | All attempts: the id, owner and mark, with the time until which they are needed as the version | About 30 s. The row's version counts turns of 4 s |
| `OWNER joined` | Those whose stream has another digest | As long as a stream can. Past 65,536, another such body gets 503 |
| `OWNER unsaved` | Those that have no stream | The same, but past 65,536 the oldest go |
| `OWNER forgotten` | None. Its version is the time until which those were needed | Until then, a `DELETE` of an id of which nothing is known gets 503 |

A key that is used again after its stream has gone makes a second stream with the same id. So a keyed record's tokens, reports and ballots carry its times, and a member never mixes two streams of which one was made after the other's expiry.

### Starting

A member's disk may be empty or an old copy. So it greets each peer with a new boot id, which voids its earlier reports, and merges from its peers. Having merged from
all, it is **current**. If a peer stays absent for 1 s, or is not merged 3 s after a majority is, it goes on with the majority that it has.
If its own disk is **proved** and that majority's disks are intact, it is current then too.
A [restored](../docs/operating/backup.md#restore) member first only looks at its peers' copies, and fits the backup's to them. It needs those of every peer that is not given up, or of a majority with intact disks, and takes part in nothing until then.

A member does everything for streams made since it started, but only a current one may say "no such stream". For older streams:

| A member that | Does |
|---|---|
| Is still merging | Nothing |
| Lacks a peer, with a suspect disk | Saves only those made since the disk became suspect |
| Lacks a peer, with an intact disk | Saves and completes them, but does not cut them short |

A stream with an `Idempotency-Key` counts as older, and no suspect disk saves it. One that a gateway passes on does not, since it comes with a mark of the boot ids that were known before it was first sent.
Nor does a suspect disk save a [follow-up](#follow-ups), since it may have forgotten the erasure of a source.
An intact one may be a snapshot. So every follow-up takes the vote of a keyed attempt, and a member that is not current reports one only if it has an accepted ballot, or holds every source, with no key and made over `max_clock_skew_s` after its start.

A disk is proved if its member has been current, and its host's [page](../docs/operating/restarts.md#restarts) has named its last commit at every start since.
Each of the disk's [witnesses](proved-disks.md#registration) must also have heard within 15 s that the member was current, and know of no later start.
Such a member has forgotten no more than one that was frozen. Until it has heard every peer, a peer or a worker can still make the disk suspect.

A disk is **suspect**, until its member is current, if:

- It is empty, or behind its write counter. Heartbeats carry that counter, and peers and [five workers](../docs/operating/restarts.md#snapshots) store the highest that they have heard. A member that becomes current leaps past the counters of its earlier disks.
- Its host's page names another commit.
- One of those workers has seen the group go on without this member.
- Its files were copied or overwritten. That shows in the inodes and birth times of `WITNESS` and of an empty `*.place` file, which is renamed at each [guarded commit](#disk-failures).
- The folder's count of commits is ahead of the store. It is in the name of an extended attribute, or where that cannot be set, of the `*.place` file.
- A group with other names wrote it. It is then not used until the members that run have all of that group's folders, or a majority that are intact. The file `members` repeats the names, for a salvage that finds no header. Without that too, it waits for a peer that remembers it, or for `--accept-loss`.
- An operator has since done without that group's folders, which gives `group-N.takeover` beside the cluster file a new number.
- [`distrust_restarts`](../docs/operating/restarts.md#snapshots) is set.

A peer's folder, or one of a later format, is refused.

Declaring a member lost lets the others become current without it, and lapses when that member is heard again. Some may miss the lapse, so a declaration counts only among a majority of intact disks.
Otherwise it needs `--accept-loss`, which names the members' present boot ids and is not saved.

### Time

Heartbeats carry clock readings, which count for 2 s and only from live members. The group's time is what a majority last agreed on, within `max_clock_skew_s`, carried forward by each member's monotonic clock.
A member cannot tell a pause from a jump of that clock, so what cannot be undone waits for more:

| Time | Is | Decides |
|---|---|---|
| The group's | As above | New requests' dates. A member vouches for no record that has expired by it |
| Confirmed | That, less what the member did not see pass and what is ahead of a majority's memory, until peers confirm it | When its own copies expire |
| Witnessed | That, but only as far as a majority's fresh readings show | Deadlines |

Two clocks that are wrong one after the other must not pass for an agreement. So a reading counts only if the member's own clock has not been set since, which the kernel tells it.
An agreement that jumps by a second or more is believed after 2.5 s. So is a member's first, unless every clock fits it and a majority were steady at one instant. A member that has just started takes the time that its peers remember, if they make a majority with it.
A peer may have been suspended, so if the member's own clock is later, that needs a majority, or the peer's word that their monotonic clocks have kept pace.

The time is also unknown [after a sleep](sleeping-nodes.md), and while it is further ahead of the confirmed time than the allowed skew.
If the clocks within reach disagree and nobody remembers, the time is unknown until a majority's have been read. Nothing expires, new requests are refused, and a member vouches only for records that are unexpired by every clock.
A deadline passes once a majority of the clocks, steady for 2.5 s, are 2 s past it.
An ending is then dated by the latest clock, and its member also times the retention by its monotonic one, afresh after a restart.

### Expiry and erasing

A record saves its deadline and retention when it is made. It expires that retention after its ending or its
deadline, whichever comes first, and is then neither sent nor merged. So no copy outlives the deadline plus the retention, whatever a member's settings, pauses or disk.

A member that holds an **erasure** drops what that covers, and takes no copy of it. No client is told of a user's erasure before a majority has saved it. It has the time of its making, which only a restore uses.
One that expiry left drops a finished copy only once the holder's own time has passed that expiry. With a slower clock in the majority, the faster one decides.
Before a client is told of an expiry, a majority's times must have passed it, and a majority then saves the erasure without that condition. A reader whose stream goes while it reads passes the same gate.

| Cause | Covers | Is kept |
|---|---|---|
| A record is erased or expires | Its id | Until every copy has expired, plus `max_clock_skew_s` and the longest delay. After a `DELETE` of a stream with a key, as in the next row |
| `DELETE` finds no record, or an expired one | That id, if it turns out to be the caller's | As long as that of any record made until then, by the longest settings that a member may have had |
| A read finds no record | The same, but only a copy from before the read with no driver, token or vote on an ending, and that no later ballot has accepted | The same. An owner can have 10,000 of each of these two kinds |
| `moehub erase` | The owner's records from before a cut-off. A stray leaves no trace, unless a vote had accepted it | For good |
| Its first step | Nothing. It has the owner's new records dated after that cut-off | Until `max_clock_skew_s` and the longest delay after the cut-off |

A lane that holds tokens for a slow reader asks the members about that stream four times a second, and goes by a majority's word for 1.5 s, or by a coordinator's last message for 0.75 s. A member confirms no erasure within a second of giving that word.

Members see an erasure lapse at different moments, so it covers just the records and follow-ups that are dated before its lapse. If a key may use the id again, it is stored for `max_clock_skew_s` plus 6 s more, and a new request is dated past it.

Within 20 s a member clears the tokens from its log, and it rewrites its store's files at least every 150 s while they hold such text.

#### Follow-ups

A request that copies earlier turns lists their streams, and those streams' own **sources**, for at least as far back as the turns that it holds. It can be in any group. A plain `DELETE` takes these steps, and gives 409 if a search finds any:

1. Search every group. Its members are asked until a majority lists the same follow-ups, and a suspect disk does not answer.
2. Take a **ticket** from the stream's group, and search again. Each member first saves a **bar**, under which it reports no follow-up that nobody has acted on. A 409 lifts the bars. A member that is not [current](#starting) answers only for a stream made over `max_clock_skew_s` after its start, and not if it holds that with a key.
3. Have the stream's group decide the ticket's **verdict**, and erase the stream if that is "erase".
4. Save in every group an erasure like the second above, which also covers the owner's records with that source, and lift the bar. These count towards the 10,000 only if the stream was not found.

A member whose bar has stood for 6 s asks the stream's group for the verdict "spare". It lifts the bar if it gets that, and otherwise takes step 4 itself.
If the client leaves before step 3, the `DELETE` lifts its bars and stops. After that it goes on to its end.
Bars and verdicts are rows of [the ledger](../docs/internals/records.md#the-ledger), and last as long as such an erasure. `verdicts.cc` explains how one is chosen.

A group that does not answer step 1 is left out if it can hold no copy. Before a group saves a follow-up of another's streams, a majority there saves a **mark** that names it and those sources, and then reads its bars.
So a `DELETE` reads every answering group's marks after step 2, and gives 503 if one names a group that is missing. A follow-up that comes later learns of the erasure when it asks for its marks, and is [denied](#late-messages).
A source that a follow-up has only from its own group's streams needs no new mark. Any other foreign one does, since a key may have used that id again.
Marks go after a stream's life and half a retention. So a group that has ever run can also be needed for an id that is unknown or expired, or for a stream from before it began to keep marks or another group lost a majority of its disks, plus twice `max_clock_skew_s`.

`follow_ups=erase` erases the stream and takes steps 1 and 4, with 2 and 3 if a group is missing, and `keep` only erases it. A 404 too comes only after the last step. A turn of 0.9.0 or earlier lists only its parent and what its store still held of the turns before that, so a search is repeated with what it finds.

#### Late messages

The **longest delay** is `queue_timeout_s` plus 9 s.

- A request, cancel or erasure carries the time of its sending. A member sends back one that is older than that, and only a sender whose client still waits sends it again.
- A node that was frozen asks the kernel how long a request lay in its socket. Time in the queue for parsing counts too. It refuses a keyed one after 9 s if its client has left or closed its sending side, and a keyed one, a cancel or an erasure after `deadline_s` plus 9 s.
- `moehub erase` first has a majority save a cut-off, and then erases what is older. A late copy of either step erases nothing new.
- A request is saved only once a majority has heard its date and said that it lacks the record. So a retry moves no deadline, no request misses a cut-off, and a later 404 covers a date that is ahead. A member stores a bound on any date that is over 0.5 s ahead before it answers.
- Since 0.15.0 a `DELETE` also carries [two dates](dates-of-a-delete.md) that nobody renews, and a cut-off is given out only once a majority's clocks have passed it.
- A `DELETE` erases all that a majority holds under that id. An erasure that covers only an earlier attempt of a key settles neither a `DELETE` nor a read.
- Before a client gets 404 for an id without an erasure, a majority saves a **pledge** and keeps the record out for 6 s, and within that time saves an erasure, the **denial**. They then refuse any request for that id that reached the cluster earlier, however long it has waited. If its owner has no room for more and every member lacks the record, only an id with [an attempt's row](#idempotency-keys) needs and gets one. With a member away, that owner gets 503.
- Nor is a follow-up saved that has waited while `moehub erase` took its sources.
- A follow-up or keyed request gets 503 once it has waited, anywhere, for longer than the coordinator's `deadline_s` plus `retention_s`. So does a follow-up that has waited for over 9 s, and for longer than the deadline that a stream which it names was given.
  A list's choice that waits for its siblings stops ageing the longest delay short of that, or at `deadline_s` if that is later.
- A denial may have reached only a member that is now away. So a member that takes a copy despite its pledge seals it, and the request is acknowledged only by a ballot that outranks the denial.

### Disk failures

A member admits nothing while it or a majority is low on disk, or while a write fails or has taken over 5 s. If a file is damaged, it copies the intact records into a new store inside the same folder, and starts again with a suspect disk. No old file changes until that store is whole.
After a read error it first waits 3 s, and until peers that make a majority can write and have intact disks. Meanwhile it inspects the folder every second, and goes on if that is whole.

The folder is checked before it is opened, and then by a scan that reads 8 MiB/s. A child process does that first check and any salvage, and its crash or endless loop counts as damage.
A running member keeps a hash of every 4 KiB of its tables in memory, a thousandth of their size, and checks each read against them.

Each commit has a **stamp**: the store's random id and a count. The file `WITNESS` has the stamp of the last synced commit and the hash of the manifest, which tell a cut, older or foreign log from a torn last write.
A commit is **guarded** if it holds a vote or a user's erasure, or if the member is alone or has a peer that is away or cannot write. Then `WITNESS` is synced before it is reported. Otherwise the folder's count is synced, and its peers' write counters show what a power cut took.
