# An endless conversation forgot sources whose text it still held

Rank 3, fixed.

**Found by** a model, from the code, when it made `truncation: auto` keep the first system messages and the user's last turn. No release had it.

**Cause.** Past 4,096 responses a follow-up listed only the latest as its sources, so a `DELETE` of the first would have missed it.

**Fix.** It keeps the oldest 256 too, and cuts the list only when the user's last turn is its own.

**Cost.** The list grows for as long as one loop of tool calls lasts.

**Tests.** `Sources.OfAnEndless*`.
