# Scoring with `max_tokens: 0` counted a completion token that nobody got

Rank 2, fixed.

A check by a model saw it in `/usage`, in a cancel's length and in the stream read as a response. The engine
makes one token for such a request, and only the wording of completions hid it.

Every count now goes through `AnswerLayout::shown_tokens_in`, and a response hides the token too. The one chunk has no
`token_index`, since it has no token.

Test: `test_scoring_with_no_answer_shows_and_counts_no_token_anywhere` in `tests/cluster/openai_api/test_answer_fields.py`.
