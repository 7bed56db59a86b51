# A keyed list's retry with another `priority` or `user` got 409

Rank 3, fixed.

**Found by** two testers, both models, on real processes. A chat with `n: 2` was retried with another `user`, `priority` or `service_tier`, or with a default spelt out. Each retry got 409, and was told to use a new key.
So did a response with an `item_reference`.

**Cause.** A choice's id says nothing of its siblings, and an id has only the text of a reference. To tell such requests apart, their ids took in a digest of the whole body.

**Fix.** They take in only what they lacked: the ids of all the choices, and of the streams that are mentioned.

**Cost.** These ids differ from those of 0.14.0. A retry finds such a stream by its digest, but only with the fields that it first had.

**Test.** `test_a_list_or_a_reference_joins_whatever_else_would`.
