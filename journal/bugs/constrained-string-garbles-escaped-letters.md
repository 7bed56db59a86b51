# A constrained string garbled escaped letters

Rank 1, fixed.

**Found by** a tester of clients, a model, on real processes.

**How it showed.** Trained Granite copied `"Zo\u00eb"` from its prompt, and a strict tool got `"Zo\n"`. Python's `json.dumps` writes every such letter so.

**Cause.** A backslash was allowed, but no `u` after it. The manual had that as a matter of spelling, but the model then had to write another character.

**Fix.** A string takes `\u` escapes of exactly the characters that it allows, with surrogates only in pairs, and `\/`. Spelling the digits out at each place
would double a long string, so the `u` and the last digit are brackets around states that all strings share. A constant's escapes have them too.

**Cost.** Three more edges for each place. Nearly every new request has another grammar, and so another seed if it has an `Idempotency-Key` and gives none.

**Tests.** `Escapes.StandForTheirCharacters`, and `test_a_value_can_be_written_if_and_only_if_it_is_valid` in `tests/trained/test_valid_values.py`.
