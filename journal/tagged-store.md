# Tagged fields in the store, and converting old data once

## The problem

Stored values were the structs' fields in order, so every new field was a new format. Four formats were told apart by a
value's size or by a mark that no length can equal, and old values stayed in place for good. Exact usage, erasing
follow-ups, cache salts and numbered restores each needed a field, and rolling upgrades will need to add one without a format.

`Request`'s encoding was also what keyed ids and seeds were hashed from, so a new field there would have changed every released id.

## The encoding

| Option | For | Against |
|---|---|---|
| protozero, with tags from the fields' places | An aggregate needs no code. Debian has it, as headers | A field that is inserted renumbers the rest |
| protozero, with a tag written beside each field | The order is free | A list for every struct, which can leave a field out unnoticed |
| `.proto` files and generated classes | The usual way | A second set of types, and code that copies each field both ways |

The first was chosen. A test reads the released bytes of every struct into named fields, so a renumbering fails it.
Numbers are written even at their default, so that changing a default cannot change what was stored.

Encoding times, as the best of 30 runs at `-O2` on a busy machine:

| Value | Positional | Tagged |
|---|---|---|
| A log slot with one token for each of 400 streams, each run a message | 0.6 µs, 16,420 bytes | 19 µs, 16,582 bytes |
| The same, with the runs as one field of positional bytes | | 1.0 µs, 16,416 bytes |
| The header, once a commit | 35 ns, 111 bytes | 210 ns, 94 bytes |
| `EndedEntry` | 23 ns, 69 bytes | 138 ns, 53 bytes |

So the runs stay flat, which costs 1 ns a token more than before. `TokenRun` can then never change, but `LogEntry` can gain a column.
The flat slot first took 7.7 µs. Building the bytes from a string's iterators converted each `char` by itself.

A tagged value shows damage less readily than a positional one, since a value that is cut between two fields still reads.
RocksDB's checksums and the tables' hashes are what find damage, so nothing was added.

## Keyed ids

The hash has its own function, with the number of fields that each part had. A later field of `Generation` counts if it
differs from its default, since it decides tokens. One of `Request` never does: the first five that came were all facts
about the saving, such as the cached positions, which two attempts with one key need not share.

## Telling old values from new

| Option | Why not |
|---|---|
| By the version, and a cursor for a conversion under way | A salvage can give any key an earlier value, or lose the version |
| By a mark before each value | An erasure began with a random id, so a mark would need 8 bytes, on every value for good |
| Into a second folder, then a rename | It changes the files' identity, so every upgraded disk would count as a copy. It would also need its own handling of damage and power cuts |
| New letters for the keys | Chosen |

A key's letter says which form it has. One write adds the new entries and deletes the old, so there is no progress to
record, and whatever a salvage brings back is converted again. The header goes last, since a start reads no bodies and must
still find an old key. A start of today's format reads nothing extra. The new letters sort after the version's, so an earlier
program meets the version before any key that it would take for damage.

The frozen structs of format 4 have today's first fields, so most conversions are the tagged encoding of the old struct.

100,000 finished streams in 176 MB took 9 s on a busy machine, after which the store had 182 MB.

## What could not be deleted

Formats 1 and 2 saved no retention, and members agree on one for those streams (`OldRetention`). The plan was to delete that
with the old readers. But the old bytes do not hold the answer:

- With each member's own setting, one that converts late under a shorter retention expires streams for everybody. Under a
  longer one it [brings back an erased stream](bugs/erased-stream-returns-after-retention-raised.md) whose erasure has lapsed.
- A constant is too short for some clusters, and too long for others.
- Agreeing before the conversion is the same protocol, at a time when the member cannot yet talk to its peers.

So a member converts with what it proposes, and rewrites those entries in one commit if its peers' value wins. That did
delete the tombstones' special case, the guess after a salvage, and the restore's copying of raw entries.
