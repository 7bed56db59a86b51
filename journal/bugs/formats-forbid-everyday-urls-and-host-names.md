# `uri`, `hostname` and `email` forbade everyday values

Rank 1, partly fixed.

The tester of schemas, a model, made a model sure of `http://localhost:8000/v1`, and it wrote another address. The
formats' expressions had been tested only for writing nothing invalid.

`text/grammar/formats.cc` now follows the RFCs, and also takes years before 1000, nanoseconds, long durations and IPv4
within IPv6. Two plain translations were too large. A URI with Pydantic's limit of 2,083 has each state once for each
place, so under a limit its scheme and host must end within 255 characters. A host name would have to count both its
label and its whole, so labels are rounded up to units of 14. The cost is about 8,000 edges for a host name.

An address may also have a quoted name or an IPv4 host. Labels of one character at a name's start share their units, so
reverse names for IPv6 fit.

Still never written are another host name of over 18 labels or near 253 characters, and a bounded URI whose host ends after
255. Counting a name exactly takes some 24,000 states, by estimate two fifths of a request's room. Not counting would let
invalid names through. `test_a_formats_rare_value_can_be_written` is expected to fail for both.

Tests: `FormatsAllowEverydayValues` in `tests/unit/text/grammar_test.cc`, and `tests/trained/test_valid_values.py`.
