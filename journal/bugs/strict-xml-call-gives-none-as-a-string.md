# A strict XML call gave the string "None" for null

Rank 2, fixed in 0.15.0.

**Found by** a tester, a model, on real processes with a scripted model.

**How it showed.** The prompt showed an earlier null as `None`. The model repeated that call, and the client got `"None"`.

**Cause.** A strict tool's grammar and reader knew only JSON's constants, and the template prints Python's.

**Fix.** Both take `None`, `True` and `False` wherever the schema allows that value.

**Cost.** A string that may be null cannot be "None", just as it cannot be "null".

**Tests.** `CallProperties.WhatTheTemplatePrintsIsAllowedAndComesBackUnchanged`.
