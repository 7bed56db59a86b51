# Damage to every header in a regrouping hides the former group

Rank 2, fixed.

**Found in** a check by a model, as a suspicion. It was then shown on real processes.

**How it showed.** Two of three coordinators are replaced by empty ones of other names, and the third's header is damaged. The group served
without waiting for `declare-lost --accept-loss`, and called the streams that only the other two hold unknown. Since that command is what writes the
takeover note, those two could later [return as an intact majority](removed-coordinators-return-as-intact-majority.md).

**Cause.** Only the header named the former group. Without it the folder looked like a damaged one of the new group, which its peers repair by themselves.
A [lone coordinator](salvaged-takeover-writes-no-note.md) always asks.

**Fix.** The file `members` beside the store repeats the header's names, and stands in for a header that a salvage has lost, also in a restore.
Under the same names that changes nothing, so an ordinary group still repairs itself. A missing or damaged file is ignored, and written again.

**Cost.** Each commit decodes its header once more. The store's format is the same.

**Second fix.** That file may be lost too. Such a folder now waits for a peer that remembers its write counter, or for `declare-lost --accept-loss` with its own name.
So a new group whose first writes are both destroyed needs an operator.

**A try that was undone.** At first every salvage without a header waited so. The simulator's disks have no `members` file, so in about one run of a thousand a group that real nodes would heal never served again.
Now only the code that looks for the file says that it is lost.

**Tests.** `test_a_folder_whose_whole_store_is_damaged_still_knows_its_former_group`, with and without the file, and `Regrouping.AMinorityWhoseHeadersAreDamagedWaitsToo`.
