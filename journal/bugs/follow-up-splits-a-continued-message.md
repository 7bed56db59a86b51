# A follow-up split a continued message into two turns

Rank 1, fixed.

The tester of clients, a model, continued `It is gr` with `een.`, and the follow-up had an end token within the word.
Nothing saved said that the last turn went on.

The presentation now says so, and `continue_last_turn` joins the answer to that turn, or to its open reasoning. For a
stream of 0.12.0 this is known only if its answer has a format and began in text. A client that sends the two halves as
two items still gets two turns, as it asked. It costs two saved bytes.

Tests: `test_a_continued_message_is_one_turn_in_a_follow_up` and the two after it in
`tests/trained/test_conversations.py`.
