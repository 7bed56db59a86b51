# With GLM, a follow-up doubled the space at which a message was continued

Rank 2, fixed.

The tester of these fixes, a model, continued `It is ` and got two spaces in the follow-up. GLM's template trims the
message, so the model writes its own space, but the [new joining](follow-up-splits-a-continued-message.md) used the
message as it was sent.

The saved message is now trimmed if the prompt was. Its input item shows that too.

Test: `test_a_space_that_the_template_trimmed_is_not_doubled` in `tests/trained/test_conversations.py`.
