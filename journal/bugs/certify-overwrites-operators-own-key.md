# `moehub certify` overwrote a private key that it had not issued

Rank 1, fixed.

Found in a check by a model. With an outside certificate, and the cluster's own authority still first in
`tls_ca`, it replaced both files.

It never looked at what it replaced. It now refuses unless the certificate was signed by the cluster's authority and the
key belongs to it. A run that is killed between its two files therefore leaves a pair that the next run refuses, with
the advice to move both away.

Test: `test_certify_leaves_what_it_did_not_issue` in `tests/cluster/operator_tools/test_operators_files.py`.
