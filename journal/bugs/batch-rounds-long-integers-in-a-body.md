# `moehub batch` rounded long integers in a body

Rank 1, fixed.

A tester of schemas and batch files, a model, found it on real processes. An `enum` of 20-digit numbers was answered with `8.944100030123457e+19`.

**Cause.** Bodies and answers were parsed into doubles and written again.

**Fix.** Bodies go through the server's own reader. Answers are copied as text, with U+0085, U+2028 and U+2029 escaped.

**Test.** `test_long_integers_and_rare_line_breaks_stay_as_they_are`.
