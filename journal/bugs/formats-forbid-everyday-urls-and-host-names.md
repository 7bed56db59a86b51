# `uri`, `hostname` and `email` forbade everyday values

Rank 1, fixed.

The tester of schemas, a model, made a model sure of `http://localhost:8000/v1`, and it wrote another address. The
formats' expressions had been tested only for writing nothing invalid.

`text/grammar/formats.cc` now follows the RFCs, and also takes years before 1000, nanoseconds, long durations and IPv4
within IPv6.
An address may have a quoted name or an IPv4 host.

A limit on the length repeated each state for each place, which was too large. So at first a bounded URI's host had to end within
255 characters, and a host name's labels were rounded up to units of 14. Both still forbade valid values.

A counter beside the automaton would change the saved grammar, which 0.13.0 could not follow. But that grammar has a stack. So
`counting.cc` reads these three formats in blocks that share their states, and the stack holds the count. A host name's blocks are
its labels. Every release computes the same masks from it. Where a closing quotation mark has two entries to pop, the next symbol pops the second.

It costs an estimated 15,000 edges for a host name instead of 8,000. Other patterns are still repeated, since a block's brackets would
cost them their quick masks.

Tests: `CountedStrings` in `tests/unit/text/exact_scalars_test.cc`, `FormatsAllowEverydayValues` in `grammar_test.cc`, and
`test_valid_values.py` and `test_answers_in_an_upgrade.py` in `tests/trained`.
