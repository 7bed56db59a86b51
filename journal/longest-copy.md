# A stream without an ending costs its longest copy

This was the rule in 0.14.0. Such a stream now [costs its saved tokens](unsaved-tokens.md). The sections on running streams and on two courses still hold.

## The problem

A stream that is erased or expires has no agreed length. Up to 0.13.1 it cost what a majority had held, which [each member noted](exact-usage.md#streams-with-no-ending).
A member cannot always say what it held, so notes gained votes, contacts, drafts and a date of recovery. Models that tested those found bugs in both directions:

| Error | Bugs |
|---|---|
| Delivered tokens went uncharged, without bound | [A snapshot](bugs/snapshot-and-erasure-leave-usage-short.md), [its draft](bugs/second-restart-turns-a-snapshots-draft-into-a-note.md), [emptied peers](bugs/emptied-peers-say-they-held-nothing.md), [slow clocks](bugs/emptied-group-with-slow-clocks-says-it-held-nothing.md), [a backup's copy](bugs/restored-copy-outvotes-delivered-tokens.md) |
| Up to 64 unsaved tokens were charged after all | [A lost disk](bugs/unsaved-tokens-are-charged.md), [a member without the record](bugs/member-without-the-record-loses-its-note-at-a-restart.md), [a new disk](bugs/new-disk-charges-unsaved-tokens-after-a-restart.md), [a sound draft](bugs/sound-draft-is-left-out-long-after-a-peer-returns.md) |
| A whole group's usage gave 503 | Whenever such a stream went while a member was away |

Three of them were caused by the fix for another.

## Why no rule is exact

A drives a stream, and holds 74 tokens. B is cut off with 10. C then loses its disk. In one history C had saved all 74 with A, and delivered them. In the other it had only 10.
A never heard C's answers, so A and B are byte for byte the same in both. A rule over those disks must give one number for both histories. Any number below 74 leaves delivered
tokens uncharged in the first. So the second costs 64 tokens that were never saved. A hub runs at most 64 tokens ahead of its saves, so the error is never more.
`UsageBesideALostDisk` plays both histories.

## Options

| Option | Too little | Too much | Price |
|---|---|---|---|
| Notes, as in 0.13.1 | Without bound, after some snapshots and restores | 64, after a lost disk and some restarts | The 503, and up to 48 more counts in a row |
| The highest count known to be saved | Thousands, since that is not logged with each commit | Never | None |
| Save the count on a majority before each delivery | Never | The tokens that were on their way | A second commit and round trip for every token. Not built |
| **The longest copy** | Never | 64, after any fault that leaves tokens unsaved | None; it removes about 400 lines |

This is the rule that notes replaced, so it gives something up. With every disk intact, notes were usually exact, and the longest copy is not. But those tokens were computed for that
client, and a cancel at the same moment could have charged them too, since it takes the longest copy of its majority.

Votes went with the notes. They kept a charge at its ending's length even if no member that had learned the ending could be heard. Keeping only the highest ballot's value was tried on paper.
A later ballot can lift the seal at a member that is then away, and with five members no row that is read need show that. It would again have erred downward. So such a stream can count its longest copy too, within the same bound, but [only if no client was told its ending](bugs/ending-lost-with-its-only-disk.md).

## Running streams

A stream that still runs counts at its saved length, as before. Its longest copy would do harm with no fault at all: a cancel can cut it, and no reading may fall.

A member may have dropped a stream that its peers still run. The first plan let its row stand for their copies too. That is too little if they have saved more since. Instead, a member that lists no copy
counts as holding nothing. Either it never had one, or its row has its whole length, so no delivered token is missed.

## Two courses of one stream

After every disk is lost, a keyed stream can run again, or go on from a backup. Both courses delivered tokens, and the ledger takes them for one stream. The plan was one rule: an ending replaces only rows of its own era.
Reading the code showed three ways round that.

| Case | Cure |
|---|---|
| Folding moves a row to its stream's lowest era, where its ending would replace the other course | A row that moves carries its stream's tokens as saved, and no ending |
| The shorter course has been folded, and its receipt hides the longer | A receipt says how many tokens its total took |
| Both courses began from backups, so they share an era | A record from before the last restore is charged as saved tokens, and never as an ending |

So one count of a charge, its saved tokens, merges by maximum across versions. A second row for it was tried on paper. A total ends just after its last charge's serial, so a row at any other serial could outlast it and count again.

## The upgrade

0.13.1 takes a row without notes at its full length, so it reads new rows rightly. It still writes notes, which this release ignores. So a charge that has not been folded can rise by up to 64 tokens at the upgrade, and none falls.
Two messages lost their last fields, whose defaults are right for 0.13.1. `test_such_a_stream_counts_beside_the_last_release` runs both releases together.

## Tests

`AnyFate` runs one stream through crashes, lost disks, cuts, cancels and erasures. Each reading has what was delivered, is at most 64 above it, and never falls. The last equals an ending's length.
`AnyCourses` runs three courses of one key, and restores their backups in any order.

Each rule was taken out in turn. Charging only the tokens known to be saved fails 6 of `AnyFate`'s 100 seeds. Its first form failed none, since it seldom restarted every member before the expiry.
Receipts without a count fail 1 of 60 seeds of `AnyCourses`. The rules for eras, for older records and for saved tokens cover for each other in all of its seeds, so each has a script that fails without it.

The simulator no longer excuses a short count after an unnoticed snapshot, and checks that no hub gets more than 64 tokens ahead. The independent checker no longer excuses the 503.
