# A finished `moehub erase` later erased the key's new streams

Rank 1, fixed.

A check by a model froze a coordinator, erased a key's streams through another, began new ones and woke the
first.

The order meant whatever the owner had when it was read, and the frozen coordinator still had a copy.

It now takes two steps. The first only asks a majority for a cut-off, which is later than any stream that they hold,
even a misdated one. The second erases what is older, and is sent only while the client still waits. New streams are
dated after the cut-off.

At first it was assumed that the server would notice a closed connection between the steps. The test showed that it does
not, since it allows for clients that close only their sending half. This route now checks the socket, and refuses those
too.

Test: `test_an_abandoned_order_to_erase_spares_later_streams`, `Erasing.ALateCopyOfTheOrderSparesLaterStreams` and
`Erasing.AStreamDatedAheadIsErasedTooAndLaterOnesAreNot`.
