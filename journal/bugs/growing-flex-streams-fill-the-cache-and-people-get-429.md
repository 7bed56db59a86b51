# Flex streams grew until they filled the cache, and people got 429

Rank 2, fixed.

A model that tested the cluster under load found it. Thirty flex answers of 8,000 tokens came to lease all the room, and every request of
the only person was refused.

**Cause.** Flex streams lost their room only to streams that already ran, never to a request.

**Fix.** To a person's request, what flex streams lease or are promised counts as free. Its stream then displaces them, youngest first.
Holding flex streams' growth to half of the room was the other choice, but one that needs more could then never end.

At first each stream's room was counted alone, which left out the blocks that only flex streams share. The offer of younger streams' room had the same mistake.

**Cost.** That stream begins about 0.1 s later, and has no mirror until there is room for one.

**Test.** `CacheMemory.APersonsRequestGetsTheRoomThatFlexStreamsHaveFilled` and `SoItDoesIfTheyShareTheirBlocks`.
