# An erasure that reached one coordinator took its key's second stream when that one returned

Rank 1, fixed.

**Found by** a developer, a model, by reading, while looking for other ways in which [a late `DELETE`](abandoned-delete-erases-a-keys-second-stream.md) could act. It showed in a simulated group, and was not run on real processes.

**Showed.** A keyed stream is deleted near its expiry at a coordinator that is cut off, and the client does not repeat that after its 503. The stream expires, and the key begins a second one. The coordinator returns, and the second stream gives 404.
A `DELETE` of an expired stream and `moehub erase` could do the same.

**Cause.** The erasure of a keyed stream refuses the key for a whole life from the order, and so covers all those dates. A stream that expires by itself frees its key sooner. Only a majority's copies of the erasure kept the two apart.

**Fix.** A majority first saves a **notice** that the id begins no stream until the erasure lapses. Only then is the erasure written, so it is harmless however late it spreads. Until then a member drops just the copies that it was meant for.
A notice is an erasure that covers nothing, like that of a cut-off, so 0.14.0 stores it and passes it on, though it refuses nothing for it.

| Option | Why not |
|---|---|
| Write the erasure only once a majority has been listed | The coordinator can still be cut off in the next round trip |
| Save it with a narrow cover, and widen that afterwards | It merges with an earlier erasure or an expiry of that id, which is wide. And one of an unknown id refuses nothing beyond its cover |
| Let an acknowledged stream outrank an older erasure | Many checks know only a copy's date, and a cover that one member trims comes back from another |

**Cost.** Erasing a keyed stream or an unknown id takes one more round trip and guarded commit, and about 300 bytes more for a stream's life. If it breaks off between the two, that key's new requests get 503 for a life, or until the `DELETE` is repeated.

**Test.** `BrokenOffOrders.SpareTheSecondStream` cuts the member off at 15 moments of each of three orders. 12 of the 45 fail without the fix.
