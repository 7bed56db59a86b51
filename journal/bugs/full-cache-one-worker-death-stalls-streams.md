# With full caches, one worker's death stalled running streams although the rest had room for them

Rank 2, fixed.

Found in a check by a model. Of 125 streams on three workers, 12 to 18 got only `stalled` after one was killed.

**Cause.** Asking a runner reserved nothing, so streams that began together took the same room and ran without mirrors.
After the death, other streams' first mirrors would not give way to them.

[The fix](full-cache-acknowledges-then-stalls.md) reserves the mirror's room too. A saved stream that finds no free room
now evicts a first mirror, the one that was fed last, since a quiet one may be all that its stream has left. That mirror
gets room back before any new request does.

**Cost.** A stream whose mirror was evicted is replayed if its primary dies too.

**Tests.** `FullCaches.MirrorsGiveWayToTheStreamsOfADeadWorker` and `RequestsAtTwoHubsGetRoomOnlyForThemselvesAndTheirMirrors`.
