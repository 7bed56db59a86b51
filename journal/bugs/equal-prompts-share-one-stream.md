# Two choices of one request were the same stream

Rank 2, fixed.

Found in a check by a model.

**Seen.** With a seed, a key and a prompt that stood twice in the list, erasing one choice erased the other.

**Cause.** The id hashes the request, but not the choice's number.

**Fix.** A choice whose id is taken hashes its number in. Other ids are unchanged, and a retry still finds the shared stream that 0.7.0 saved.

**Test.** `test_equal_prompts_of_one_request_have_streams_of_their_own`, in `tests/cluster/one_ending/test_keyed_retries.py`.
