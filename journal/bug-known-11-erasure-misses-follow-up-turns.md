# An erased response stays readable in its follow-up turns

Rank 2, open.

The history tester, a model, erased a response, and read its prompt and answer in the `input_items` of the next turn.
The manual says so: a follow-up is a request of its own, with a copy of the conversation, and must be erased too.

The copy is the follow-up's prompt, without which it could not be resumed or continued. Erasing it along with the first
turn would lose a stream that nobody asked to erase, so this was left as it is.

Tests in `tests/cluster/test_stated_limits.py`: `test_a_follow_up_keeps_its_copy_until_it_is_erased_too`, and
`test_erasing_a_turn_takes_it_out_of_its_follow_ups`, which is expected to fail.
