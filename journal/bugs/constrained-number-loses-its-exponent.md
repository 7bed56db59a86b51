# A constrained number lost its exponent

Rank 2, fixed.

**Found by** a tester of clients, a model, on real processes.

**How it showed.** Trained Granite's `1e100` reached a strict tool as `1e10`, and with `minimum: 0` its `1e-05` as `1.0`. An id of 19 digits lost its last.

**Cause.** An exponent had two digits at most, and none beside a bound. What came before was a number too, so the mask ended it there.

**Fix.** A number with one digit before its point takes exactly the exponents that keep it within its bounds and a double's range. `E` is allowed, and 20 whole digits.

**Cost.** A number that need not be whole has three times the edges. A request's room is [tripled](exact-grammars-outgrow-their-room.md).
A model that begins a number beyond its bounds may now be led to an exponent that brings it within them.

**Tests.** `Exponents.AreExactlyThoseWithinTheBounds`, and `test_a_value_can_be_written_if_and_only_if_it_is_valid` in `tests/trained/test_valid_values.py`.
