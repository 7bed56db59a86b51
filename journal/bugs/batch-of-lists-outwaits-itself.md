# A batch of lists waited behind itself, and was charged again

Rank 1, partly fixed.

**Found by** a tester, a model, on an idle cluster with `deadline_s` and `retention_s` of 30 answers' time.

**How it showed.** 150 lines with `n: 64` gave 115,200 tokens, and were charged 121,786. The command began 67 lists again, and said nothing.

**Cause.** A keyed list's first choice is sent alone, and begins at once. The command had 512 lists under way, so up to 32,768 choices waited behind first choices that had ended and were expiring.

**Fix.** `--streams` counts choices. A list now waits behind no more work than a single request does.

**What is open.** A list is still begun again if spare capacity is so scarce that `--streams` answers take longer than `retention_s`. With the defaults and answers of two minutes, that is under 17 streams. A lower `--streams` avoids it.
The cure left to try is at the node: begin no flex list while an earlier one of its key has choices that wait.

**Test.** `test_no_more_choices_are_under_way_than_streams_allows`.
