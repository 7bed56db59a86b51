# `cache_salt` was ignored

Rank 2, fixed.

Tenants behind one proxy's key shared prefixes, so the time to a first token showed one what another had sent.

**Fix.** The salt is saved with the request, so a driver that takes over uses it too. A prefix's name is a chain of SHA-256
hashes, cut to 128 bits, that begins with the owner and the salt. The first link and the others hash different tags, so no salt can
be spelt like a name and a block. To reach another's rows takes a second preimage.

The salt is not part of a keyed id or seed, since 0.9.0 accepted the field and left it out. So two requests with one
`Idempotency-Key` that differ only in their salt are one stream.

**Tests.** `Prefixes.AreSharedOnlyWithinAnOwnerAndASalt`, and `test_prefixes.py` for the three APIs and a failover.
