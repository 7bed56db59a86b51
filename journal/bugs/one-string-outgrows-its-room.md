# One string that 0.13.0 took is too large

Rank 3, open.

**Found by** a tester of the clients, a model, with a fuzzer on real processes. Of 246 random schemas, 3 that 0.13.0 takes get 400, and of 26 everyday patterns none does.

**How it shows.** Each of these is refused as too large, and is taken without its `format`:

    {"type": "string", "format": "hostname", "pattern": "^.*[a-z.]{8,}\\.example\\.com"}
    {"type": "string", "format": "email", "pattern": "[^/]+[^/]+[ab/]{8,}", "maxLength": 64}

The README and the changelog had said that [this kind of refusal](exact-grammars-outgrow-their-room.md) takes several strings. They now say that one is enough.

**Cause.** Not traced. The tester suspects `LengthCounter`, since each loop of an ambiguous pattern multiplies its blocks.

No fix has been tried. The [exact formats](formats-forbid-everyday-urls-and-host-names.md) stay, since without them values were silently changed, which is worse than a refusal.

**Tests.** The cases `one-host-name` and `one-email` of `test_a_large_schema_that_was_once_taken_still_fits` are expected to fail.
