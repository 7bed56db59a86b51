# Damage to every header in a regrouping hides the former group

Rank 2, partly fixed.

**Found in** a check by a model, as a suspicion. It was then shown on real processes.

**How it showed.** Two of three coordinators are replaced by empty ones of other names, and the third's header is damaged. The group served
without waiting for `declare-lost --accept-loss`, and called the streams that only the other two hold unknown. Since that command is what writes the
takeover note, those two could later [return as an intact majority](removed-coordinators-return-as-intact-majority.md).

**Cause.** Only the header named the former group. Without it the folder looked like a damaged one of the new group, which its peers repair by themselves.
A [lone coordinator](salvaged-takeover-writes-no-note.md) always asks.

**Fix.** The file `members` beside the store repeats the header's names, and stands in for a header that a salvage has lost, also in a restore.
Under the same names that changes nothing, so an ordinary group still repairs itself. A missing or damaged file is ignored, and written again.

**Cost.** Each commit decodes its header once more. The store's format is the same.

**What remains.** That file may be lost too, or not yet written, as in a folder that only 0.8.0 or earlier has used. The folders then hold the same bytes as
those of an ordinary group with two wiped disks and a damaged one. Asking whenever every peer is empty would stop that group too, so it was not built. With [`distrust_restarts`](known-2-disk-put-back-unseen.md), the two that were replaced do not pass for an intact majority if they return.

**Tests.** `test_a_folder_whose_whole_store_is_damaged_still_knows_its_former_group`. `Regrouping.AMinorityWhoseHeadersAreDamagedShouldWaitToo`, whose disk has no such file, is expected to fail.

**A fix that was undone.** A salvaged folder without a header waited for a peer that remembered it. In about one simulated run of a thousand none did, and a group within the assumptions never served again.
