# An erased response stays readable in its follow-up turns

Rank 2, open.

The history tester, a model, erased a response, and read its prompt and answer in the `input_items` of the next turn.
The manual says so: a follow-up is a request of its own, with a copy of the conversation, and must be erased too.

**No fix can remove the text and keep the follow-up.** Take a follow-up that is unfinished when the earlier turn is erased.
It was acknowledged, so until its deadline, an hour away, it must resume with the reference's tokens, even after every worker
has lost its cache. Those tokens are a function of the erased text. So the coordinators must keep that text, or something from which
the model's whole state over it can be computed, far beyond the five minutes that an erasure allows. The only other outcomes are a wrong answer and
the loss of a stream that nobody asked to erase. A finished follow-up needs its copy in the same way for a third turn, and its own
answer, which may never change, can quote the erased turn.

Three lesser changes were weighed, and none was built:

| Change | Why not |
|---|---|
| Leave the turn out of `input_items` only | It would pass the test and erase nothing. The text would stay on disk, in `prompt_token_ids` and in a third turn's prompt, and its owner could no longer see that |
| Leave it out of later turns too | A program that deletes old turns, as the manual of every release allows, would silently get answers to another conversation |
| Refuse the `DELETE` while a follow-up exists | Less would be erased than now, and every `DELETE` would need every group |

Tests in `tests/cluster/test_stated_limits.py`: `test_a_running_follow_up_needs_the_erased_turn_to_finish` runs the case above,
`test_a_follow_up_keeps_its_copy_until_it_is_erased_too` shows what users must do, and
`test_erasing_a_turn_takes_it_out_of_its_follow_ups` is expected to fail.
