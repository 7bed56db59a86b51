# With full caches, new prompts took the room of streams that were being replayed

Rank 2, fixed.

Found in a check by a model. After both workers restarted, up to 25 of 66 running streams got no more tokens.

**Cause.** Room went to whoever stepped first, and over a hundred acknowledged requests were waiting for it.

[The fix](full-cache-acknowledges-then-stalls.md) leaves such requests unsaved. A stream that has had to wait now claims
its room with each question to a runner, and no request can reserve what is claimed. After an outage, requests wait half a
second, so that every hub's streams have asked. A saved stream can also take a mirror's room.

**Cost.** That half second.

**Test.** `FullCaches.AfterARestartTheRoomGoesToRunningStreamsBeforeRequests`.
