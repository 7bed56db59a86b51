# With `n`, the SDK's stream helper counted each later choice's first logprob twice

Rank 1, fixed.

A check by a model found that `get_final_completion()` gave choices 1 and 2 one logprob more than an
unstreamed request. The Python SDK starts a later choice from a copy of its first chunk, and then appends that chunk's
logprobs again.

A later choice of a chat with logprobs now opens with a chunk that has the role and no token, sent together with its
first token. That costs one small chunk a choice. The merged answer also keeps `top_logprobs` in order of likelihood;
they had been sorted by name.

Test: `test_the_sdk_stream_helper_gets_each_logprob_of_each_choice_once` in `tests/cluster/openai_api/test_answer_fields.py`.
