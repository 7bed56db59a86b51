# Splitting the record table and the replica

`RecordTable` had about 45 public methods in three files, and `replica.cc` also opened records and answered peers' openings. Adding follow-ups meant
touching five places that each kept three indexes in step, and an eraser's job had to be told from its empty fields.

| Was | Is |
|---|---|
| Where copies are, in `RecordTable` | `HeldRecords`, which knows nothing of erasures |
| Its erasures | `HeldErasures`, which knows nothing of copies |
| Its cut-offs, denials' promises and dates | `Pledges`, since "promise" is the vote's word |
| Its making of erasures, and `Eraser::list` | `ErasureDrafter` |
| Its three indexes | `StreamIndex` |
| `Replica::Parts` | `Opener` asks, and `Voucher` answers |
| The loops of two finders | `Searches` |
| An eraser's job, told by an optional id, a flag and a time of 0 | `EraseAim` |
| `Erasure::wall`, a lifetime or a cut-off | `lapses_wall`; the cut-off is always `before_wall`. Three special cases went |

`RecordTable` keeps the one job that needs both sides: no copy stays that an erasure covers. It derives from `HeldRecords`. Holding one instead would
have put an accessor into some seventy calls, and shown nothing more, since the methods that could break that rule are protected.

**How it was checked.** The simulator is deterministic, so 1,000 seeds with long faults ran before and after. Moving the opener left the hash of all traces the same. After the table's split, one of about 190 probe counts
differed, by 3 in 1,197, and the hash too, since `AskErasable` has other bytes. The likely cause of the 3 is that an owner's erasure now looks once at a stream that is both in memory and ended.

**Left.** `Erasure` still has six causes in one struct, since they share their storing, repair and lapse.
