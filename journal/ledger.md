# A ledger of rows that need no vote

[The design](../docs/internals/records.md#the-ledger).

## The problem

Usage, revocations and keys' names were each a file of one node. Tests of 0.9.0 showed the same failures in all three: a
wiped disk turned 10 requests into 0, and a revoked key worked again once the one coordinator that knew had died. None of
these facts needs an order. They need to be on a majority, and a reader needs to know that it has them all.

## Options

They were weighed by reading; only the last was built.

| Option | Why not, or why |
|---|---|
| A consensus log | About 2,500 lines and a second protocol beside the records, for data that has no conflicts to resolve |
| New causes of `Erasure`, which already spread like this | Their order and lapse are tested in many places, and a row must never lapse |
| Rows inside `RecordChanges`, with a fourth cursor | That pull is skipped while heads are equal, and its page waits for fetches of records. Keys need a bound on a view's age that no backlog of records can stretch |
| Freshness from heartbeats, with no pulls when idle | A heartbeat's age is reckoned partly on the peer's monotonic clock, which can jump. A pull is timed on the asker's alone |
| **Rows with their own pull, four times a second** | An idle group of three sends 48 more small messages a second, beside 60 heartbeats. It commits nothing |

## One rule of merging

Usage wants each count to be the maximum. A key's role wants the latest value, whole. An ending's length must replace a
larger guess. A row is therefore ordered by its version and value first, and by its counts only among equals. That is still a
join, so order and repetition do not matter; a seeded test shuffles rows to check it.

## Deleting

Rows for single streams must go, and a member that was away must not bring them back. Tombstones would only move the growth.
Deleting by the clock would let one wrong clock lose usage. One horizon for the whole table would need every owner's total to change in
one atomic write, which for thousands of owners is a row of megabytes. So a row's version retires its own parts. A total and the loss of
what it includes are then one fact, and arrive together however the rows are paged.

## Who may be believed

A majority alone is not enough: a row on `a` and `b`, with `a` wiped and `b` away, is missing from the majority `a` and `c`. So a pull counts
only from a member that the records would trust with a keyed stream. The price is that two new members of three, or a wiped one
with a peer away, give no reading until the third is heard or declared lost.

The ledger's pull could have run beside a pass of catching up. But a record that is erased during the pass leaves only its row, which an
earlier pull has missed. So the pull ends the pass, at the cost of one round trip. Without that wait,
`Ledgers.AMemberIsCurrentOnlyOnceItHasEveryRow` fails.

## The rules in 0.14.0

A group's **ledger** is a table of rows that every coordinator (**member**) keeps in memory and in its
[store](../docs/internals/store.md). It holds [keys' facts](../docs/operating/keys.md), [usage](../docs/operating/usage.md) and [which groups exist](../docs/reference/scaling.md). Rows merge in any order, so
they need no vote. The code is `src/streams/ledger`.

### Rows

A row has a key, a version, a value and counts. Of two rows with one key the higher version wins, and then the greater
value. If both are equal, each count is the greater of the two. One count of a charge, its saved tokens, is the greater whatever the versions are.

A key is a kind, a name, and optionally a serial and a stream id. A row with a serial is a **part** of the row with the same
kind and name and no serial. Once that row's version is higher than the serial, the part is deleted and never taken
again. Nothing else deletes a row.

### Saving and reading

- **To save** rows, a member sends them to all, and waits until a majority has them in a
  [guarded commit](replication-without-a-leader.md#disk-failures).
- Every 250 ms it pulls each peer's changes. A pass of [catching up](replication-without-a-leader.md#starting) ends with such a pull, so a
  current member has every saved row.
- **To read,** it pulls from a majority of **trusted** members: those that are current, or have caught up with a majority
  on an intact disk. An empty or old disk is not trusted until it has merged from every peer that is not declared lost.
- A backup holds the ledger, and a restore merges it.

### Usage

| Kind | Name | Holds |
|---|---|---|
| 1, a part | An **account**: the owner and an era | One stream's **charge**. The serial is the time by which this copy has expired. The version is 1 if the length is an agreed ending's, and 2 in a receipt |
| 1 | The account | The **total**: the counters of all charges whose serial is below the version |
| 2 | The owner | The highest counters that a reading has shown |
| 3 | The owner, then an old usage file's start and coordinator | That file's counters |
| 4 | A member's id, `since` or `restore` | The member's **mark**; or 2^63 - 1 less the time at which counting began, and 1 more than the group's number; or, as the version, the last restore's era |
| 5 | The owner | The key's name |
| 7 | `lost` | As the version, when the group came back from a removal. A search for a key goes past erasures from before that |
| 17 | The owner | The group's time until which its [rate](../docs/operating/keys.md#limits) is paid, and how far off that was when it was saved |
| 34 | Empty, or the owner and `unsaved`, `joined` or `forgotten` | [The id under which a keyed request was to be sent](replication-without-a-leader.md#idempotency-keys) |
| 35, a part | Empty | A keyed list, by its first choice's id, until the time in the serial. Version 0 says that it has begun, and has its model. Version 1 has a time at which every choice was saved |
| 40, a part | Empty | [A cancel from a log](bugs/logged-cancel-misses-surviving-coordinator.md), until its stream has expired: when it was created, its length and when it ended |

An owner and an era are 8 bytes each, little-endian. The counters are requests, and prompt, completion, refused and cached tokens. A new one is
appended to `UsageCounter`, and reads as 0 in older rows.

A charge has these counts. Zeros at the end are left out.

| Place | Holds |
|---|---|
| 0 to 7 | The counters |
| 8, 9 | `created_wall` and the expiry |
| 10 | How much later another attempt's serial can be |
| 11, 12 | Until when its list can be refused, and the list's verdict |
| 13 | 1 more than the tokens that an earlier release counted, or in a receipt that the total took |
| 14 | In a receipt, the serial that was folded |
| 15 | The **saved tokens,** which count whatever the ending is |
| 27 | 1 if a list without a verdict was refused |
| 28 | 1 if it ended with no token |
| 16 to 26, 29 on | [Notes, and the rungs of a list's verdict](unsaved-tokens.md#the-row) |

**Charging.** Each member writes a stream's charge in the commit that ends or drops its record. So the charge is on every
disk that had the record. Without an ending, a member charges the length of its own copy, and since 0.15.0 [notes](unsaved-tokens.md) cut the longest to what was saved. Every
delivered token was on a majority, so any majority's rows include it. An ending's row replaces those, but keeps their saved tokens.
The row of an ending that was voted on is saved on a majority before any client is told of that ending.

A record without tokens costs nothing. So a charge for the prompt is written once a piece of it is computed, or when an ending
cuts all of a copy's tokens. Rows with one id are one stream, unless one was made after the other's expiry. A charge takes
about 100 bytes of memory.

**A reading** pulls from a majority of current members, and gives live peers 100 ms more. It adds the totals, the charges and the old
files, whose sums are kept as they change. It also adds the streams that still run, at their saved length, since a cancel may cut any other token.
For those it asks each peer what it knows to be saved, has on disk and holds. That gives two sums: the most that can have been delivered, and what is surely saved.
An absent member counts as holding everything for the first, and nothing for the second. The reading asks again until the second has reached the first, or fails after 3 s.
It raises the result to the kind 2 rows, and has a majority save those before it answers.

**Folding.** Every 10 s, a current member that has charges past their serial by `max_clock_skew_s` and the
[longest delay](replication-without-a-leader.md#expiry-and-erasing) writes its mark: a time before which it has charged every record that it held. It then
reads the ledger, and adds to the totals all charges before the lowest mark of the members that it read. Every saved
stream was on one of those. A total never ends between two rows of one stream. A keyed stream leaves a **receipt**
for as long as its deadline, so that a copy with a later date adds nothing, and one of another era only its extra tokens. A mark goes on with a time for each of five seats, by which every record
that the member can have let that seat make has expired. While a seat is not read, the receipts of streams made before that time are renewed, since its copy may be in another era. A record notes its total's
version when it is made, and its serial is no lower, so that clocks which were all ahead lose no later usage.

**Lists.** A choice that may yet be refused is left out of readings until a part with its id has a verdict, or its time is up.
The node that took the request sends the verdict, and its client nothing until that is saved. Since 0.15.0 [a majority decides it](bugs/list-is-refused-and-then-charged.md).

**Eras.** A record notes the group's era when it is made, and the vote between attempts chooses one attempt's. The first is taken from the members' boot ids, and each restore begins another,
named by its time. So what a group counts after a restore, or after losing every disk, shares no total with any backup, and backups
add up in any order. Other eras' charges are then never folded, since a later backup may add among them. So each restore keeps for good the charges of up to a deadline plus a retention.

A stream with rows in two eras counts in the lower, at the greater of the two lengths. An ending replaces only rows of its own era.
A record from before the last restore may have taken another course in another backup. So all of its tokens are charged as saved, and its ending replaces nothing.

**Earlier releases.** The conversion of a store notes in each record how long it was, and only later tokens are charged.

### The census

| Row of kind 32, by the first byte of its name | Holds |
|---|---|
| 0, for each group | As the version, a **generation**, which is odd while the group exists. As counts: the birth of the one that was removed, the longest deadline plus retention that it may have given, whether it has been given keys since its last removal, the highest store format that it knows all groups to have had together, and when it was last removed |
| 1 | As the version, this group's **birth**: a random number that tells it from others with its number. Since 0.15.0 it has a count, which says that the group must be welcomed |
| 2, for each member and removed group | The generation in which that member's file has ceased to list it. A file that lists it after that means a new group |
| 3, for each member | A hash of where its file sends keys |
| 4 | As the version, the generation in which this group took its streams, or 1 more once that is over. A store without one counts as of the generation at its upgrade, and a backup as of the first |
| 5 | Since 0.15.0. As the version, the generation in which every other group [had saved this one](bugs/old-cluster-file-says-404-for-an-added-groups-stream.md) |
| 6, for each member | Since 0.15.0. [Its last restore with streams](what-groups-keep-for-each-other.md) |

An attempt [claims its key](replication-without-a-leader.md#idempotency-keys) at a majority of each group that it asks. A claim lapses after `queue_timeout_s` plus 18 s, and a coordinator that starts takes its peers' claims.
For that long it also takes each saved attempt for one.

A group that is asked first saves where the attempt is to go, in a row of kind 33 that lasts as long as a stream. It sends searches from nodes with other files on to there.
