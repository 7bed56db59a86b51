# A follow-up lost all of an answer before a quoted `</think>`

Rank 1, fixed.

The tester of clients, a model, had a model write about that tag, and counted the next turn's tokens. If a message has
no `reasoning_content`, Qwen3's and GLM's templates take all before the tag for reasoning, and drop it.

Such a message is now given empty reasoning, unless it begins with `<think>`. That is done where the template's messages
are made, so a chat, items and `previous_response_id` agree. The cost: a client that sends reasoning in `content` with
only the closing tag now has it shown as text.

Test: `test_an_answer_that_quotes_the_closing_tag_is_kept_whole` in `tests/trained/test_conversations.py`.
