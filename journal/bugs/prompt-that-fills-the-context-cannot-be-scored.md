# A prompt that filled the context could not be scored

Rank 3, fixed.

Found in a check by a model. With `max_tokens: 0` it got a 400 that spoke of 1 token for `max_tokens`. Scoring draws one
hidden token, which was counted against the context. That token is never fed to the model, so it is no longer counted,
and a cache is never longer than the context.

Test: `test_a_prompt_that_fills_the_context_is_scored` in `tests/trained/test_tight_fits.py`.
