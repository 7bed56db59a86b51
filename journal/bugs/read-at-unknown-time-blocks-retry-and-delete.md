# A read while the clocks disagreed blocked a stream's retry and `DELETE`

Rank 3, fixed.

A check by a model found it with a history checker. A client looked for a stream while one of two restarted coordinators had a
clock that was a day fast. After the clock was mended, its keyed retry and its `DELETE` got 503 for as long as it went on looking.

A member that says it lacks a record notes the time, and refuses requests for that id that were sent earlier. While the time is unknown, that
is the fastest clock's, and each later read renewed the note with the later of the two dates.

A note whose date proves to have been ahead by more than `max_clock_skew_s`, and by more than a note lasts, is now dated by its age on the monotonic
clock. A date that was less far ahead stays, since a request that the same clock dated may still be on its way. It refuses that id until the time
reaches it, which takes at most 30 s by default. The fix costs nothing.

Test: `ADenialAtAnUnknownTime` in `tests/unit/streams/unknown_time_test.cc`.
