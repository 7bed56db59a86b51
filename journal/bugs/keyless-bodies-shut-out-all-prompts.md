# A client with no key could make every user's prompt fail with 429

Rank 1, fixed.

A check by a model found it. Some 700 connections sent `GET /health` with all but the last byte of a body, and
filled the room that all bodies share.

**Cause.** Routes for anyone stored their bodies, though nothing read them. The room was not shared out, so any key could
do the same. So could one key fill the queue for tokenizing.

**Fix.** A route for anyone is answered from its head, and its connection closed if a body was announced. Bodies and the
queue use a `SharedRoom`, in which a key may hold only as much as is left. Keys take turns at the tokenizing threads.

**Cost.** The room for bodies is twice as large, so that one key still has its 128 MiB. A request with a body looks its key
up once more.

**Tests.** `test_a_body_with_no_key_takes_no_room` and `test_one_keys_bodies_leave_room_for_anothers`.
