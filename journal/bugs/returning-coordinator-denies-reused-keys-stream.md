# A returning coordinator gave 404 for a reused key's running stream

Rank 2, fixed.

A trial of reused keys in the simulator found it. A coordinator was frozen or suspended with the key's first stream
open, and was sent a cancel for the second as it woke. It was not tried on real processes.

**Cause.** The request joined the first stream, without a look-up of its own. When that copy was dropped, all of its readers
were told that the stream was gone.

**Fix.** A reader that joined an open stream, and has been told nothing, looks the id up again. A cancel gets 503 instead,
since it may be from before the freeze.

**Cost.** A cancel that races a `DELETE` or the expiry can get 503 before its retry gets 404.

**Test.** `StreamServiceTest.AMemberThatWakesWithAKeysFirstStreamOpenDoesNotDenyItsSecond`.
