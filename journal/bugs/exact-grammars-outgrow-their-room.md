# Exact grammars outgrow their room

Rank 3, open.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. 0.13.0 does not have it.

**How it shows.** A few requests that 0.13.0 took get 400: a strict GLM argument that is either a `hostname` of 64 characters or a string of 256; 1,200 numbers
that need not be whole; and some large schemas with an `n` of 6.

**Cause.** [Exponents](constrained-number-loses-its-exponent.md), [escapes](constrained-string-garbles-escaped-letters.md) and
[exact formats](formats-forbid-everyday-urls-and-host-names.md) take more edges. Without them values were silently changed, which is worse.

**Tried.** Twice the limit on work admitted neither of the first two. Twice the edges would not fit in a saved request.

**Tests.** `test_a_glm_argument_may_be_a_host_name_or_a_long_text` in `tests/trained/test_valid_values.py` is expected to fail.
