# `truncation: auto` left no room for the answer

Rank 1, fixed.

A check by a model saw answers cut after 3 to 92 tokens once a conversation had filled the context. Turns were
dropped only while parsing failed, and without a limit it fails only when not one token is left. The one test always set
a limit.

Without a limit, turns are now dropped until the default of 4,096 tokens fits, or half of a context under 8,192. The
last turn always stays. A keyed request is also parsed the old way, so that a retry finds the stream that 0.7.0 saved.

Tests: the two tests of truncation in `tests/trained/test_chat_fields.py`.
