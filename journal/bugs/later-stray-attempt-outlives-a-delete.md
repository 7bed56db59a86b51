# A later attempt with the same key, on a coordinator that was away, could outlive a `DELETE`

Rank 2, fixed.

A review by a model saw it in the code, and a unit test showed it. Two attempts 100 s apart had each reached one disk. The
`DELETE` found the first, and its erasure lapsed while the second had not yet expired.

The erasure was timed by the copy that was found. For a stream with an `Idempotency-Key` it now lasts as long as any
record made before the `DELETE`. Cost: the key is refused until the deadline plus the retention after the `DELETE`,
instead of after the request.

Test: `Strays.AnErasureOfOneAttemptOutlastsALaterOne`.
