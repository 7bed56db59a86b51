# With GLM, a message's text parts gained line breaks

Rank 2, fixed.

The tester of assumptions, a model, sent `A-` and `17` as two parts, and got other ids than `transformers` gives. Parts
were joined by a line break before the template saw them, and GLM's joins them with nothing.

A template is now tried with two parts when it is loaded, and parts are joined as it joins them. One that takes no list
keeps the line break. It costs four short renderings at load, and changes such prompts for GLM.

Test: `test_text_parts_are_joined_as_the_template_joins_them` in `tests/trained/test_conversations.py`.
