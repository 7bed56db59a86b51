# A continued message that mentioned `<think>` went on as reasoning

Rank 1, fixed.

The tester of these fixes, a model, continued `The <think> tag is`, and got the rest as reasoning. Any unclosed tag was
taken for open reasoning. [Joining a continued message](follow-up-splits-a-continued-message.md) copied that rule, and
so made a follow-up lose the client's own words.

Only a message that begins with the tag has reasoning now. A closing tag that is quoted after such reasoning is kept
too. It costs nothing.

Test: `test_a_continued_message_that_mentions_the_opening_tag_goes_on_as_text` in `tests/trained/test_conversations.py`.
