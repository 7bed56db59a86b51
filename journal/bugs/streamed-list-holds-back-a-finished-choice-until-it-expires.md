# A streamed list held back a finished choice until it had expired

Rank 2, fixed.

The tester of clients, a model, streamed a long prompt and a short one with `store: false`, and lost the short one's
answer with the coordinator. Each choice stayed silent until the one before had sent a chunk, which only the Python
SDK's helper for chats needs.

Choices of several prompts now take no turns. Those of one prompt still do, since they wait for the same work.

Test: `AShortPromptsAnswerDoesNotWaitForALongOnes` in `tests/unit/api/lists_test.cc`.
