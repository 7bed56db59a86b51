# With full caches, later requests overtook a long one until it got 429

Rank 3, fixed.

Found in a check by a model, in [the new reservation of room](full-cache-acknowledges-then-stalls.md).
A long request at the busiest coordinator got 429 four times in a row, while 1,400 later ones of the same user were served.

**Cause.** Requests that waited for room were ordered by how many streams their owner ran at that coordinator and moment.
Any later request with a lower count went ahead, and waiting never helped.

**Fix.** They are ordered by their time of arrival. Only an owner that runs less than its share goes ahead. It costs nothing.

**Test.** `RoomRequests.AnOwnersTurnsKeepTheirOrderAsItsStreamsEndAndALightOwnerGoesFirst`.
