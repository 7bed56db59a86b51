# `truncation: auto` failed if a developer's message followed each result

Rank 2, fixed.

The tester of these fixes, a model, sent a reminder after each result, and got `context_length_exceeded`. A round could
begin only straight after a result. System messages between them are now passed over.

Test: `DropExchangesAndThenRoundsButNoLeadingSystemMessage` in `tests/unit/api/truncation_test.cc`.
