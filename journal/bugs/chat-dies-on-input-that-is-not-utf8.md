# `make chat` died on input that was not UTF-8

Rank 3, fixed.

Suspected in a check by a model. Python raised at the line, which ended the chat and its cluster. It now says that
the line was not sent, and goes on.

Test: `test_the_chat_goes_on_after_a_line_that_is_not_utf8` in `tests/cluster/operator_tools/test_operators_tools.py`.
