# OpenAI's JavaScript SDK 7.5.0 repeats a streamed chat's first logprob

Rank 3, open.

**Found by** a tester, a model. Three tokens got four entries. SDK 7.83.0 is right.

**Cause.** That SDK counts the logprobs of a choice's first chunk twice, and ours has the role and token 0 together.

**Not tried.** Send the role apart, as is done for a list's later choices. It changes the bytes of saved streams.

**Test.** `test_a_chats_first_chunk_has_no_logprobs` is expected to fail.
