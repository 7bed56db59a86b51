# A restore undid a `DELETE` of a stream that had expired

Rank 3, fixed.

A model that read the code suspected it, and the test below showed it. A backup held a stream unfinished. The stream then
ended and expired, and its owner's `DELETE` got 404, which the API says holds too. After a restore with the logs, but with no
disk left, the stream was readable again, since an unfinished copy expires only a retention after its deadline.

The `DELETE` saved the erasure that expiry had left, and the log left those out as if no user had asked for them. Only a
user's erasure ever reaches that code, so it is now logged like one that found no record. It costs one log line.

Test: `test_a_restore_keeps_a_delete_of_an_expired_stream` in `tests/cluster/saved_streams/test_backup.py`. A unit test had demanded that
no such line is written, and no longer does.
The cluster test fails on 0.8.0, but [another fix](erase-misses-slow-reader-of-expired-stream.md), made at the same time, is enough to pass it.
