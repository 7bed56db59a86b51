# A blank line between GLM's arguments swallowed the next one

Rank 3, fixed.

**Found by** a tester of clients and connectors, a model, from the code.

**Cause.** A value's closing tag counted only with at most one line break before the next tag.

**Fix.** Any white space may be between them. Streams of 0.12.0, and those begun before every group has store format 6, are read as before.

**Test.** The case with blank lines in `tests/unit/text/answer_parts_test.cc`.
