# A log that was held up dropped the erasures that a restore needs

Rank 3, fixed.

Suspected in a check by a model, which a unit test showed. While standard error is blocked, a node keeps its last
512 lines, and each finished or cancelled stream pushed an older one out. A restore from such a log could undo an erasure.

Erasures and cancels now have a queue of their own, for 16,384 lines, of which cancels may take half. It costs a
coordinator 6.5 MB and a thread from its first such line, and those lines can be a little out of order with the others.

`restore --logs` also skipped lines that a collector had wrapped as logfmt, since it took only a comma or a brace after
the closing quote. It now takes another field, or the end of the line.

Tests: `ErasureLog.NoOtherLinePushesAnErasureOutOfALogThatIsHeldUp` and `ErasureLog.IsReadWithWhatACollectorAdds`.
