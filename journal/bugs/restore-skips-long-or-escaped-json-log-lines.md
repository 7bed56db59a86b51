# A restore silently skipped collected log lines that were long or escaped

Rank 1, fixed.

**Found by** an independent tester, a model. With a collector's JSON lines of 4.5 KB, or with `=` written as `\u003d`, the restore succeeded and an erased answer was read again.

**Cause.** The reader matched raw text, and passed over any line above 4,096 bytes because `std::regex` recurses. A line that it did not understand counted as one about something else.

**Fix.** JSON is parsed, and each line in its strings is read, so an export with many entries on one line works too, as does UTF-16. Every repetition in the patterns has a bound, so no line is too long.
A line that looks like an erasure, a cancel or a key's row and cannot be read stops the restore, which names it. That includes one whose date a collector has taken off, and a field that a collector made from text which a user had sent.

**Cost.** A torn line of those kinds must be taken out by hand.

**Tests.** `ErasureLog.IsReadWholeHoweverLongOrEscapedItsLinesAre` and `ErasureLog.ALineThatCannotBeReadIsNamed`.
