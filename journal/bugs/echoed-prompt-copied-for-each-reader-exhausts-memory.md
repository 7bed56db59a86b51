# Each reader of an echoed prompt kept its own uncounted copy, and one key took 16 GiB

Rank 1, fixed.

A check by a model found it on the real Granite, with a prompt of 131,000 long tokens, `echo`, and 509 readers. Each held 33 MB.

**Cause.** A reader decoded the prompt on the API lane as it opened, and kept the text until its end. Its share of `max_readers_mib` counted only the ids.

**Fix.** The prompt is decoded only as part of the piece that shows it. That piece takes room [by its true size](long-tokens-overrun-readers-memory.md), and is
worded off the lane. The offsets of logprobs, which also went through the whole text at the opening, are likewise worked out only when they are worded.

**Cost.** None.

**Test.** `ApiBounds.AReaderNeitherDecodesNorKeepsAnEchoedPromptBeforeItIsDue`.
