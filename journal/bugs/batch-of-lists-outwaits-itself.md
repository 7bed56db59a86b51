# A batch of lists waited behind itself, and was charged again

Rank 1, fixed.

**Found by** a tester, a model, on an idle cluster with `deadline_s` and `retention_s` of 30 answers' time.

**How it showed.** 150 lines with `n: 64` gave 115,200 tokens, and were charged 121,786. The command began 67 lists again, and said nothing.

**Cause.** A keyed list's first choice is sent alone, and begins at once. The command had 512 lists under way, so up to 32,768 choices waited behind first choices that had ended and were expiring.

**Fix.** `--streams` counts choices. A list now waits behind no more work than a single request does.
That left the same fault wherever capacity is scarce, which [the node's longer wait](long-list-in-a-batch-is-never-answered.md) cures.

**Test.** `test_no_more_choices_are_under_way_than_streams_allows`.
