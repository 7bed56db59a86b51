# A new certificate authority could not be rolled in

Rank 3, fixed.

A review by a model read it in the code. Once `tls_ca` is replaced, the commands trust no running coordinator, so the loop
stops at its first line.

**Cause.** The manual had no steps for it. The commands do trust every certificate in `tls_ca`, but `certify` looked only
at the first, and refused a new authority that was added after the old one.

**Fix.** `certify` signs with whichever matches its key, and the manual says to trust both until the loop has run.

**Cost.** None.

**Test.** `test_another_authority_is_rolled_in`.
