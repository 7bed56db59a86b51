# Going back to 0.11.0 silently dropped removed groups from the usage

Rank 2, fixed.

A tester of several groups, a model, found it on real processes. After a change of model under 0.12.0 and a return to 0.11.0, `moehub usage` showed 21
of 42 tokens as the whole.

**Cause.** 0.12.0 added a kind of ledger row without a new store format, and the command took an answer without `removed_groups` for one with none.

**Fix.** A group is now removed only at store format 6, from which there is no way back to a release that ignores those rows. The command takes
removed groups from every answer. It reports the sum as incomplete if no coordinator tells of them and a group's number is missing. The released
0.11.0 cannot be changed, so its own command still shows the lower sum after a removal under 0.12.0; the rows survive.

The check and its test [went with the older releases](../one-release-back.md).
