# A format beside tools turns the answer into endless calls

Rank 2, fixed.

**Found by** a tester of clients, a model, on real processes.

**How it showed.** With a tool and an `output_type`, the Agents SDK ran trained Granite's call again on every turn, in 11 of 12 runs.

**Cause.** After the result the model wants to answer in prose, which is masked. Of what remains, `<` is likelier than `{`, though it has a chance of about
1 in 1,000. Only a call can follow it.

**Tried,** with trained Granite at 0.6. Each cell is how many of 8 answers began as JSON.

| | No result yet | The result | A result that asks for a second call |
|---|---|---|---|
| Right | 0 | 8 | 0 |
| Unchanged | 0 | 1 | 0 |
| The schema in a first system message | 7 | 7 | not run |
| The schema in a last one | 0 | 8 | 8 |
| A `logit_bias` of -5 on `<` | 0 | 8 | 0 |

Either message turns needed calls into made-up answers. The bias chooses rightly, but it holds for every token, so as a default it would change text that has a `<`.

**Fix.** Where both a call and the value may begin, [the token is first drawn with no mask](../deciding-calls.md). If the grammar forbids it, it is drawn again with calls
forbidden too. That is saved with the grammar, and begins at store format 7.

**Tests.** `ValueOrCall.AFormatBeginsACallJustWhereTheModelDoesWithoutOne`, `AnswerGrammarTest.ARedrawAllowsWhatTheFormatAloneWould`, `SplitHeadTest.ARefusedTokenIsDrawnAgainAsInTheReference`,
`test_a_format_makes_a_call_no_likelier_than_it_is_without_one` in `tests/trained/test_answer_forms.py`, and `test_a_format_does_not_turn_its_answer_into_a_call` in `tests/trained/real_tools.py`.
