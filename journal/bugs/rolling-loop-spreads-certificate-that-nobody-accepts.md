# The rolling loop gave every coordinator a certificate that nobody accepted

Rank 2, fixed.

A check by a model found it. With CRLF line ends in `gateways.txt`, `certify` left every coordinator out of the
certificate, and `moehub wait` called each restarted one up until no client or command could reach any.

**Cause.** Names were joined unchecked into OpenSSL's list syntax. `wait` believed a peer, which sees only the link.

**Fix.** `certify` trims line ends and a byte order mark, and refuses a name with a comma, a space or a byte that is not
printable ASCII. Given a cluster file, `wait` also calls the coordinator at its own address, so the loop stops at the first
one whose certificate has expired or has the wrong names or issuer. With `--url` it does not, since that may be a proxy's
and the only way in.

**Cost.** One more call for each `wait`. The host that runs it must reach each coordinator's API.

**Tests.** `test_certify_takes_names_as_an_editor_saves_them` and `test_a_coordinator_whose_certificate_is_refused_is_not_up`.
