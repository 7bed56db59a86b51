# The only source of the weights is called safe to stop

Rank 3, open.

**Found by** a tester, a model, that followed the manual.

**How it shows.** Only one coordinator's host has the model, and a worker is fetching it. The status and `moehub drain` call that coordinator safe to stop. Once it stops, nothing serves until it is started again.

**Cause.** `is_safe_to_stop` knows loaded parts and the majority, but not who has the files that a fetch still needs.

**A fix,** not yet tried. Have a fetcher report the nodes that alone have a file which it lacks.

**Test.** `test_the_only_source_of_a_fetch_is_not_safe_to_stop` is expected to fail.
