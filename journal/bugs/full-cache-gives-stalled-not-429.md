# A healthy cluster whose caches were full failed requests as `stalled` instead of giving 429

Rank 2, fixed.

Found in a check by a model. One user's long answers filled the caches, and later requests, another user's short
one among them, got 200 and then `stalled`.

**Cause.** Requests were acknowledged before they had cache room.

[The fix](full-cache-acknowledges-then-stalls.md) reserves the room first. Among requests that wait for it, runners keep
room first for one whose key runs less than its share. Answers that are running keep theirs.

**Test.** `test_full_caches.py`.
