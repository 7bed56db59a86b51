# The status hides the file that keeps the cluster down

Rank 3, open.

**Found by** a tester, a model, that followed the manual.

**How it shows.** Three workers have room for two of three spans each, and no host has one file of the middle span. Each fails to load it and takes the other two. The status then names the missing layers but no file, with every node `up`. `moehub up` waits for ever on a file that has the right size but is damaged.

**Cause.** `WorkerAgent::state` reports a failure only while its part is assigned, and the proposer takes a failed part away at once.

**A fix,** not yet tried. Report the failure for as long as the worker remembers it, in a new field of `WorkerState`, and show it while that part is short of copies.

**Test.** `test_the_status_names_a_file_that_no_node_has` is expected to fail.
