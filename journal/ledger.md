# A ledger of rows that need no vote

[The design](../docs/ledger.md).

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
