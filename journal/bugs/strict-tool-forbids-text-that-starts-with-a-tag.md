# A strict tool forbade text that starts with `<`

Rank 1, fixed.

The tester of schemas, a model, offered a strict tool to a model that was sure of `<html>`. To keep text from passing
for reasoning, the grammar forbade every first `<`, even after the reasoning, and demanded one byte.

It now forbids only the whole `<think>`, and only at the answer's start. The answer may be empty. It costs seven states.

Test: `TextBesideAStrictToolMayBeAnythingThatIsNotReasoning` in `tests/unit/text/answer_grammar_test.cc`.
