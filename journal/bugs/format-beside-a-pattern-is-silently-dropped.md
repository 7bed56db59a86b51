# A `format` beside a `pattern` was dropped

Rank 3, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** A `date` with the pattern `^2027` was "2027 garag".

**Cause.** The pattern took the format's place, which the manual only hinted at.

**Fix.** Their automata are multiplied. A refusal would have broken the libraries that write both. For their sake the pattern still stands
alone if the format is unknown, or if no string has both.

**Cost.** The pair takes more room. A `uri` with `\.pdf$` and a `maxLength` of 2,083 fitted, and now gets 400.

**Test.** `test_a_format_and_a_pattern_both_hold` in `tests/trained/test_combined_keywords.py`.
