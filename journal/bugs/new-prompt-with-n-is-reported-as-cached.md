# With `n`, a new prompt was often reported as cached

Rank 2, fixed.

The tester of the store, a model, saw `cached_tokens` of 1,024 in 36 of 60 answers to random prompts. The merged usage
took the first choice's count, but whichever choice comes first computes the prompt, and the others find it cached.

It now takes the least among a prompt's choices, at no cost.

Test: `APromptIsCachedOnlyAsFarAsItWasForEveryChoice` in `tests/unit/api/lists_test.cc`.
