# A gateway that had been frozen sent a whole answer 6 s after its `DELETE`

Rank 3, fixed.

A check by a model found it. It is [the bug that another found with a history checker](frozen-gateway-delivers-erased-stream.md), which has its cause, fix and tests.
