# DELETE by a completion's `id` said "deleted", but erased only its first choice

Rank 2, fixed.

A check by a model read the prompt in choices 1 and 2 after a confirmed erasure. The whole answer had the id
of its first stream, and the list in `X-Stream-Id` got a 404 that read as "already gone".

The answer's id now ends in `-of-N`. The routes for one stream refuse it, and the list, with a 400 that points to each
choice's `stream_id`. An id that 0.7.0 gave out cannot be told from its first choice's, and still erases only that.

Test: `test_the_id_of_several_choices_is_refused_and_each_choice_can_be_erased` in
`tests/cluster/one_ending/test_ended_answers.py`.
