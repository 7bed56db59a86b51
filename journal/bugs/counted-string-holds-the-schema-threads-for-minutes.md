# A counted string held the schema threads for minutes

Rank 2, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. No release had it.

**How it showed.** A `uri` with a `maxLength` of 2^31 - 1 and a literal of 1,000 characters in its `pattern` got its 400 after 50 s. Two such requests
took 2.2 GB, and held up every other key's schemas.

**Cause.** Exploring a block was charged half a unit of work for each edge, rounded down. So a literal's characters were free.

**Fix.** Each state costs at least six units, so the worst case tried is refused within 0.9 s on a shared host. A limit over 2^30, which no answer reaches,
is not counted, so the schema above is served.

**Tried.** Blocks of at most 512 characters. A `uri` of up to a million then no longer fitted.

**Tests.** `CountedStrings.NeedNoCountForALimitThatNoAnswerReaches`.
