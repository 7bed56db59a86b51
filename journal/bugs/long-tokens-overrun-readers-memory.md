# With a real vocabulary, one key held 3 GiB of a coordinator and shut out the others

Rank 2, fixed.

A check by a model found it. It had Granite's token of 256 spaces made 4,000 times, asked for that answer 1,000 times, and read nothing.

**Cause.** An answer took its room by a guess of 16 bytes a token, which suits only the synthetic vocabulary. This one had 1,350 with its logprobs.

**Fix.** A reader adds up an upper bound from each token's own bytes as it arrives, for its text, its scores and an echoed prompt. Every
place that used the guess uses that. An overdraft also [no longer counts against other keys](one-large-request-takes-all-readers-room.md).

**Cost.** The API lane looks up each token's size in a table. Text that is not ASCII is reckoned at up to six times its size until it is worded.

**Test.** `ApiBounds.AnswersTakeRoomByTheLengthOfTheirTokens`. That check's script now shows 453 MiB, and a 200 for the other key.
