# A restore under a slow clock skipped the other groups' erasures

Rank 1, fixed.

**Found by** a tester, a model, that tried [what groups keep for each other](../what-groups-keep-for-each-other.md). `moehub restore` ran while its host's clock was behind. Streams that had been erased after that clock's time came back, although another group had their erasures.

**Cause.** A restored coordinator takes only erasures from before its restore, and the command dated the restore by its own clock.

**Fix.** The restore counts as lasting until the coordinator has those erasures, by its group's time. It serves nothing before then. It takes no answer while that time is unknown.

**Not tried.** A second restore into one folder, under a clock that shows a time before the first, may not wait for the other groups. It still asks them every two seconds. That is from reading the code.

**Test.** `test_a_restore_under_a_slow_clock_keeps_them_too`.
