# declare-lost gave up delivered tokens, and did not say so

Rank 1, fixed.

**Known before, and shown in** a check by a model. With one disk wiped and one behind, `moehub declare-lost` of the third succeeded, and a finished stream then gave 404.

**Cause.** The command asked only that a majority was running, not that its disks were intact.

**Fix.** It is refused unless a majority of the running disks is intact. `--accept-loss` overrides that, and the answer says what is given up. That consent names the members' present boot ids, is never saved, and is void once the lost member is heard.
A copy of the command could also wait at a frozen coordinator and run much later. So the command first fetches a ticket, which is the group's time, and is refused if that is over 5 s old.

**Cost.** A script that gives up data this way needs the flag. A plain `POST /admin/nodes/NAME/lost` still works without a ticket, and so has no time limit.

**Tests.** `test_giving_up_delivered_tokens_takes_a_word_of_its_own`, `test_a_declaration_that_arrives_late_does_nothing` and `Declarations.*`.
