# A stream without an ending costs its saved tokens

[What counts](../docs/operating/usage.md#what-counts). The code is `copy_notes` and `note_keeper` in `src/streams/ledger`.

## The problem

A stream that is erased or expires has no agreed length. In 0.14.0 it cost [its longest copy](longest-copy.md), so one disk decided.
A driver that was cut off [added up to 64 tokens that were never saved](bugs/unsaved-tokens-are-charged.md). Once the simulator compared charges with what had been written to the disks, 34 of 1,000 seeds failed.

## Options

Only the last was built. The others were weighed by reading.

| Option | Trouble |
|---|---|
| Vote on a cancel before each erasure | It was the plan. It does nothing for expiry, nor when no current majority can vote. Readers would be told `cancelled` instead of the erasure, and each `DELETE` would wait for three more commits. `moehub erase` and follow-ups would need lists of running streams |
| Keep an erased or expired record, hidden, until its ending is voted | Its text would stay on disk, and be sent to peers, after its erasure |
| Vote in the ledger on a majority's longest copy | It still charges a driver's unsaved tokens whenever the driver is in that majority |
| Give no reading while a member's word is missing, as 0.13.1 did | One stream takes a whole group's usage away |
| **Each member notes what it held and reported** | Notes had [seven bugs](longest-copy.md) in 0.13.1 |

## The rule

A member takes tokens for saved only when a majority has reported them to it. So when a member drops its copy, it notes three things in the charge's row, beside the saved count that it knows:

- How many tokens its disk had finished writing.
- For each member, the longest length that it has reported to that one.
- A bound on what its earlier boots took for saved.

The stream costs the tokens that a majority held, or that some member can have heard of from a majority, whichever is more. A member without a final note may have heard and said anything.
So a member that has been away since before the last tokens changes nothing, because nobody told it of them.

A note is **final** once its member is current, and an erasure or the time keeps the stream from coming back. A member that never had the stream then notes nothing but that.
A reading gives live members a second for their notes. A charge that an absent member's note could lower counts in full, and is not folded until that member returns or is declared lost.
If it then falls, the owner's counter stands still until usage has caught up.

## What differs from the notes of 0.13.1

Their bugs came from members that had forgotten, and from the dates by which they tried to tell which streams that touched.

A member that becomes current has met every token that was saved before its start, in a record or in a charge. So at that moment it raises its notes to the longest copy that it has seen.
If its host's page proves its disk, only the bound on its earlier boots rises. Otherwise it assumes that it reported all of that to everyone. No date is needed.

That first sentence had three holes, and each has a test that fails without its cure.

| Hole | Cure |
|---|---|
| The member has the stream's erasure, so it does not fetch a peer's longer copy | While it catches up it fetches that too, and charges it |
| [The peer's copy has just expired](bugs/refill-misses-a-stream-that-has-just-expired.md), and is neither listed nor charged yet | The peer charges it when it leaves it out |
| An operator has given up the disk that has the tokens, and it returns. The first version charged 0 of 30 delivered tokens | Whoever goes on without most disks saves the time, in a row of kind 4. Nobody says that it lacked a stream from before that. Only this case uses a date |

Three more rules keep any error small.

- No charge is more than 64 tokens below the longest copy, since no driver runs further ahead.
- Notes count only if some member noted a copy of its own. A row of 0.14.0 therefore reads as it did. At a start, a row on the member's own disk without its note counts as one that it may have held in full.
- A row carries a hash of the group's members. Notes of two groups in one row count for nothing.

## What no rule can do

| Case | The two histories |
|---|---|
| A disk is lost | [As before](longest-copy.md#why-no-rule-is-exact) |
| A host reboots, and the stream goes before it has caught up | A holds 30 tokens, and B and C hold 10. B may have delivered 30 and been put back to a snapshot, too soon for A to have heard its write counter. `OneThatNobodyEverNoticesLeavesNoTokenUncharged` and `NorShouldOneAfterEveryHostHasRebooted` demand opposite answers for such disks |
| A member is away that was told of the last tokens | It may have saved and delivered them. This lasts only until it returns |

Each charges the longer, so that no delivered token goes uncharged.

## Streams from before a restore

[Their copies were all charged as saved](bugs/restored-stream-costs-more-than-its-length.md), since an ending must not cut another course's tokens.
The first try gave each restore's course an era of its own, so that its ending could. `TwoBackups.BothAddToAGroupThatBeganAnew` then counted a stream twice: a later backup's total replaces rows only in its own era.

Notes need no cut. So a restore charges what its backup holds as saved, and copies that are dropped later get notes. Once those are settled, the result is written as saved, where no other course's ending reaches it.

## The row

| Place | Holds |
|---|---|
| 16 to 26, 29 to 38 | [The notes of releases up to 0.13.1](bugs/old-charges-rise-at-an-upgrade.md), which cap the charge as they did then |
| 65, 66 | The rungs of [a list's verdict](bugs/list-is-refused-and-then-charged.md) |
| 67, 68 | The hash of the members, and its complement |
| 69 on, eight for each seat | The note's state, 1 more than the tokens held, the bound on earlier boots, and what each seat was told |

0.14.0 keeps and passes on those counts, and reads the longest copy. So the store's format is unchanged, and during the upgrade an old member's reading can still be too high.

## What it costs

A `DELETE` waits for nothing more. Each report stores one number for each receiver, in memory. Such a row has about 75 more counts, most of one byte, and each member writes it once or twice more.
None of that was timed.

## Tests

`SavedLengths` watches what is written to the simulated disks. `AnyFate` and the simulator demand that no more is charged than a majority of them held, unless a member has run on an unproved disk since the stream began.
Without the fix, `AnyFate` fails 5 of its 200 seeds. With it, 6,000 pass.
The simulator found one more excess, in about 1 of 10,000 seeds with long faults: a fetched copy counted as written before its first commit. `ACopyThatIsErasedBeforeItIsWrittenSavesNothing` shows it.
A `--healthy` seed, 2730753050 on 02450ee9, found another. A note counted a write that was still under way, and a reading showed three tokens before a majority had them. Such a write is never reported once the record is dropped, so the note now leaves it out. `NorDoesAWriteThatIsStillUnderWay` shows it.
