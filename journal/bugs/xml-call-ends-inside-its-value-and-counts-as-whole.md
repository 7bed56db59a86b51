# A well-formed XML call was ended inside its value

Rank 1, fixed in 0.15.0.

**Found by** a tester, a model, on real processes with a scripted model.

**How it showed.** A file with `</parameter>` and then `</function>` in it was cut there, and the call counted as whole.

**Cause.** The reader ended the call at those two tags, whatever followed. A forced call's grammar ended a value at any `</parameter>`.

**Fix.** `BareValue` ends a call only if `</tool_call>` or the answer's end comes next, and the grammar's values are made from its states. If a tag of an argument still follows the call, it is not whole. GLM's calls have the same rules.

**Cost.** Text after such a call waits for the next call or the answer's end. A strict string takes 6.5 KB of grammar in XML, where it took 3.

**Tests.** `CallProperties.WhatTheTemplatePrintsIsAllowedAndComesBackUnchanged`, `CallProperties.AValueWithTheSyntaxsOwnTagsIsRightOrNotWhole`.
