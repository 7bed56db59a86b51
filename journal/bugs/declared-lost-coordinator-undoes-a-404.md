# A coordinator that was declared lost and returned undid a 404

Rank 2, fixed.

A check by a model found it in the first fix for a stream that appeared after its 404.

No denial was saved if the only absent member had been declared lost, although such a member may return with its disk.

It now counts like any absent member.

Test: `Erasing.AMemberThatIsDeclaredLostMayStillReturnWithARequest`.
