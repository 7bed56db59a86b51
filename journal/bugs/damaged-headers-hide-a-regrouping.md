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

**Second fix.** That file may be lost too, or not yet written, as in a folder that only 0.8.0 or earlier has used. Such a folder now counts as an unknown group's. It waits until a peer shows that it remembers this member's writes,
or until `--accept-loss`. Meanwhile it tells no peer of its writes, or a restart would end the wait. An ordinary group with two wiped disks and such a damaged one must ask too, but that has lost all three.
A store that has lost every byte along with its folder is still a new one.

**Tests.** `test_a_folder_whose_whole_store_is_damaged_still_knows_its_former_group`, and `Regrouping.AMinorityWhoseHeadersAreDamagedWaitsToo`, whose disk has no such file.
