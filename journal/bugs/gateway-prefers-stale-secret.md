# A gateway preferred a stale `gateway-secret` to the cluster's new secret

Rank 3, fixed.

Suspected in a check by a model. A host that had run only a gateway, and then got a node, is sent only `secret`.
After that changed, its gateway kept using the old file and was refused.

Always preferring `secret` would break the opposite case, a host that has lost its node. So if the two disagree, the
gateway goes by the newer file and logs that. A stale file that is touched or copied by hand thus wins, as the manual says. The
coordinators then refuse the gateway, so the old secret opens nothing.

Test: `test_a_gateway_passes_over_a_secret_that_is_left_over` in `tests/cluster/operator_tools/test_operators_tools.py`.
