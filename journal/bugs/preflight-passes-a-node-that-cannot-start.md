# `preflight` passed a coordinator that could not start

Rank 3, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** It printed only `ok` when root owned `records` or `data_dir`, or the takeover note was empty. It also passed a peer's store, and a `tls_ca` that was missing or had not signed the certificate.

**Cause.** It only tried whether it could write in `data_dir`, but a node sets its folders' modes, which takes their owner.

**Fix.** It checks the folders' owner, the store's fixed files, the names in `members`, the note and the authority.

**Tests.** `test_folder_owners.py` and `test_preflight_names_an_authority_that_did_not_sign_the_certificate`.
