# The manual said that choice `i` of a list of prompts uses `seed + i`

Rank 3, fixed.

A check by a model sent one prompt three times in a list, and got three times the answer for the one seed.

The code is right: a prompt and a seed give the reference's answer, wherever the prompt stands in a list. Changing it
would change released answers and ids. The manual now says that each prompt's choices count up from `seed`. That check's
script checks the old sentence, and so still fails.

Test: `test_each_prompts_choices_count_up_from_the_seed` in `tests/cluster/openai_api/test_stated_limits.py`.
