# A worker with several spans kept too little room for the long request that was first in line

Rank 3, fixed.

Found in a check by a model, in [the new reservation of room](full-cache-acknowledges-then-stalls.md).
It was seen in the code, and did not starve a request by itself on a real cluster. It does on the engine's simulated one.

**Cause.** Room is reserved span by span, and the worker kept only one span's for the first in line. Its test showed the
reverse too: a request whose spans each fitted, but not all together, had room kept for it and held up the others.

**Fix.** Each question names the spans that the attempt has already asked of that runner. The runner keeps room for all of
them, or none if they could never fit together.

**Cost.** A few bytes in that message.

**Test.** `FullCachesOfManySpans.ALongRequestGetsItsTurnUnlessItCanNeverFit`.
