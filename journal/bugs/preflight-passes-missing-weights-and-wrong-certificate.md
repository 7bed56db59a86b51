# Preflight passed a worker with no weights, and a certificate that clients refuse

Rank 3, fixed.

Found in a check by a model. It looked at no weight file, and only loaded the certificate.

It now warns of files that are missing or have the wrong size, and of a certificate that has expired or does not name
the coordinator.

Tests: `test_preflight_tells_of_missing_weights` and `test_preflight_tells_of_a_coordinator_that_the_certificate_lacks`
in `tests/cluster/operator_tools/test_operators_files.py`.
