# A cancelled answer never showed the text held back for a stop string

Rank 2, fixed.

Suspected in a check by a model. Text that may be the start of a stop string waits for the next token. If a
cancel or the deadline came instead, up to 255 bytes of saved text could be read nowhere.

A Response object now has that text, and the last `error` event has it as `held_text`. A chunk of its own would have been
simpler for clients, but one that resumed between that chunk and the error would get it twice. Half a character is still
left out. A follow-up turn still gets only the text that came with tokens, because its prompt decides a keyed stream's id.

Test: `test_a_cancelled_answer_shows_the_text_held_back_for_a_stop_string` in `tests/cluster/openai_api/test_answer_edges.py`.
