# Where `cached_tokens` is saved

**Problem.** With 3,584 of 3,610 prompt positions reused, Responses said `cached_tokens: 0` and chat said nothing. The
count is the first thing in an answer that does not follow from its request: it depends on what the workers have at that
moment. Yet every read must show the same, at any coordinator and after any failure. So it must be saved, once.

| Option | For | Against |
|---|---|---|
| With the first token | It is what happened. No message is added | Tokens need no vote because each has one possible value. Two drivers can each save token 0, with different counts, and no merge is stable: a client may have seen 0 before the copy with 3,584 turns up. So every first token would need a ballot, and the token log a new kind of entry. A stream that is cancelled before its first token would have no count |
| With the ending | The same | `continuous_usage_stats` shows usage from the first chunk on, and a complete answer ends without a vote |
| Derive it from earlier requests' records | Nothing new to save | It would be a guess, and wrong after every eviction |
| **With the request** | The request is written once, and a vote already chooses between attempts that differ | It is a forecast, so the engine must make it come true |

**Choice.** With the request. It means *the prompt positions that workers held for this request when it was saved*. That
meaning does not depend on how rows are stored, so it will outlast today's prefix store. Three things make it true:

- Once a request has its room, its hub asks every runner to hold its prefixes of the prompt, and room for its cache. The count is
  the latest position that every span can take. A held prefix is not evicted, and its bytes count as promised.
- The hub waits for the holders when it starts the stream, even those that are not on its route.
- A fresh stream takes no longer prefix than its count. Without this, overlapping requests reused more than they were told. It gives up only
  prefixes that appear while the request is being saved.

A failure between saving and the first step can make workers compute those positions after all, as any failure can. The count stays, and
`moehub_group_prompt_tokens_total` shows the work.

**Attempts.** Keyed attempts already vote, and the count is part of what they vote on. But a random id can be sent twice too, by a
gateway or a background retry, and those copies used to be identical. Now each copy but the first votes. The first counts as accepted below every
ballot, so the usual request pays nothing.

**Cost.** One round trip to the workers before saving, for prompts of over 128 tokens. Asking together with the room would save it. But only two
holders of a span are asked for room, and a third often has the prefix; and a request that waits for room would hold and let go
of prefixes on every runner ten times a second.

**A wrong guess.** At first a held prefix counted against its own request's room, so in a full cache the hub started from 0 at
another holder. `Prefixes.OneThatIsHeldOutlastsStreamsThatFillTheCaches` found it.
