# With a user's key, `key add` gave away a former name with no warning

Rank 3, fixed.

A tester, a model, found it. 0.7.0 had revoked `bob`, and the operator's shell had a user's key in `MOEHUB_API_KEY`. `key add bob` said nothing, and the new key
read the former user's stream.

**Cause.** `key add` looks for the name in `/usage`, which shows a user only their own row. A missing row was taken for a name that had never been used.

**Fix.** `/usage` says `only_own_key`, and `key add` then warns, as it does whenever the coordinators cannot say. It still adds the key.
Coordinators of 0.8.0 lack the field, so with them there is no warning.

**Cost.** None.

**Test.** `test_key_add_warns_if_its_key_cannot_see_who_had_the_name`.
