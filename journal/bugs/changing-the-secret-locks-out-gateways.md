# Changing the cluster's secret locked every gateway out

Rank 2, fixed.

Found in a check by a model. Only `init` wrote `gateway-secret`, so after a change of the cluster's secret,
`push` sent gateways one that the nodes refuse.

`moehub files --gateway`, which `push` runs, now writes it again if it differs. At first a warning about the
secret's mode then landed in the list of files, so every command now logs to standard error.

Test: `test_gateways_get_a_secret_that_follows_the_clusters` in `tests/cluster/operator_tools/test_operators_files.py`.
