# A paused coordinator brought an expired stream back

Rank 1, fixed.

A check by a model froze a coordinator just before a stream ended, and woke it after the expiry. All three
then served the stream again, even after `moehub erase`.

The woken member worked out the ending from the messages in its socket, and dated it then. Its peers dropped their
tombstones on hearing that it knew the ending, and fetched its fresh-looking copy.

An ending is now dated no later than the deadline, so no copy outlives the deadline plus the retention. Expiry always
leaves an erasure that lasts longer than that, and a majority is asked for one before any read. Tombstones are gone. A
member also no longer says that a record is kept once its own clock says that it has expired.

The cost is an erasure in memory for each expired stream, which by default doubles the index, and a stream that ends
after its deadline is kept for that much less.

Test: `Expiry.AMemberThatWakesToAnEndingDoesNotDateItAnew`.
