# A group added as documented could not be reached by the operator's commands

Rank 3, fixed.

Found in a check by a model. The API's certificate did not name the new coordinators, and the manual had no
step for that.

The manual now has `moehub certify` there. `moehub preflight` warns of a coordinator that the certificate does not name,
and `status` and `drain` print why a group did not answer. That check's script leaves the step out, so it still fails;
its control is today's procedure. Accepting another name in the commands would have hidden the mistake until a client
met it.

Test: `test_preflight_tells_of_a_coordinator_that_the_certificate_lacks` in `tests/cluster/operator_tools/test_operators_files.py`.
