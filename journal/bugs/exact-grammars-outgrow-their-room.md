# Exact grammars outgrow their room

Rank 3, partly fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. 0.13.0 does not have it.

**How it showed.** A few requests that 0.13.0 took got 400: a strict GLM argument that is either a `hostname` of 64 characters or a string of 256; 1,200 numbers
that need not be whole; and some large schemas with an `n` of 6.

**Cause.** [Exponents](constrained-number-loses-its-exponent.md), [escapes](constrained-string-garbles-escaped-letters.md) and
[exact formats](formats-forbid-everyday-urls-and-host-names.md) take more edges. Without them values were silently changed, which is worse.
Two costs were needless. A short counted string's states were repeated for each place of a longer string beside it, also past its own limit. And states
that only lay between loops ended blocks, so a `hostname` with `\.example\.com$` took 3.2 MB, where 0.13.0 took 0.1.

**Fix.** A counted string is dropped where the string beside it shows that it is too long, and states that lead to no loop end no block: that host name
takes 0.3 MB. A request has three times the edges of 0.13.0 and twice its work, and its choices together three times the bytes.

**Cost.** A schema can take a third longer to refuse. A saved grammar can have about 8 MB, and those of a request's choices 39 MiB.

**Left.** A counted string's pattern is explored beyond its limit. A `uri` of 40 characters whose pattern has `{1,256}` takes five times the work of
0.13.0, so one fits where three did. Two patterns beside a `hostname` take 3.2 times the bytes, so slightly fewer fit. Over 30 other kinds of value were
tried, and by their size and work none has less room. But [one string alone can be too large](one-string-outgrows-its-room.md).

**Tests.** `CountedStrings.FitAndKeepTheirLimitsBesideALongerText`, and `test_a_glm_argument_may_be_a_host_name_or_a_long_text` and
`test_a_large_schema_that_was_once_taken_still_fits` in `tests/trained/test_valid_values.py`, whose case `short-urls` is expected to fail.
