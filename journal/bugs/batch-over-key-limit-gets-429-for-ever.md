# A list larger than a key's limit got "try again" for ever, and used up its rate

Rank 3, fixed.

A check by a model found it, with 20 prompts for a key of 8 streams.

**Cause.** The rate and the slots were taken choice by choice, and nothing compared the list with the limits.

**Fix.** Such a list gets a 400 that names `n` or `prompt`. A list is charged as a whole or not at all. The one prompt that
it was charged on arrival is given back too, or a list as long as the limit would never fit.

**Cost.** A request that is refused for lack of a slot no longer counts against the rate.

**Test.** `ApiBounds.AListPastAKeysLimitIsRefusedForGoodAndNoRefusedListIsCharged`.
