# gpt-oss refused a tool whose `enum` had a default, and blamed `messages`

Rank 3, fixed.

The testers of clients and of assumptions, both models, offered `days: Literal[7, 30, 90] = 30`. The template adds such
a default to a string, which Jinja cannot do either, and every failure of a template was put down to the messages.

The template's copy of the schema now has that default as JSON text, and no `required: true`, on which it failed too.
The grammar gets the schema as it was sent. A template that fails on the tools alone now names `tools`, which costs up
to two more renderings for a refused request.

Tests: `test_a_parameter_with_options_may_have_any_default` and the next in `tests/trained/test_conversations.py`.
