# In an outage, commands tried the secret only if the node listed the admin's key

Rank 3, fixed.

**Found by** an independent tester, a model.

**Showed** Without a majority, `moehub status --config` failed with no key, with a new admin's key, or if the node's keys file was
ruined.

**Cause** The node refused the key before it came to say that the secret would do.

**Fix** Without a majority, every refusal of a key on a route for outages says so.

**Cost** None.

**Test** `KeyFacts.WithoutAMajorityNoRouteTakesAKey`.
