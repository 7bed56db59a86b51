# Going back by `deploy` cannot go on after a kill

Rank 3, open.

**Found by** a tester, a model, that followed the manual.

**How it shows.** A `deploy` from 0.14.0 back to 0.13.1 is killed after its first restart. Every later one fails on each host that still runs a newer process. The cluster serves meanwhile. 0.15.0 and 0.14.0 bring the same libraries, so the way back from 0.15.0 does not meet it.

**Cause.** The survey of a host runs a replaced process's program with `--version`, and the old package has removed a library that this program needs.

**A fix,** not yet tried. Note each process's version before the package is installed, and install on the operator's own host last.

**Test.** `test_a_deploy_reaches_a_host_whose_replaced_program_can_no_longer_start` is expected to fail.
