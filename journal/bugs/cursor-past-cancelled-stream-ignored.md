# A cursor past the end of a cancelled stream was ignored

Rank 3, fixed.

A check by a model asked for token 3,000 of a stream that was cancelled after a few hundred, and got the
`cancelled` event, as did a `starting_after` past that event. The cursor was compared with the length only for a
complete answer.

Both now get what they get from a finished stream: `invalid_value`, and only `[DONE]`.

Test: `test_a_cursor_past_a_cancelled_stream_is_treated_as_past_a_finished_one` in
`tests/cluster/one_ending/test_ended_answers.py`.
