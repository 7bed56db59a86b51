# A `DELETE` gave 409 and yet erased its stream, when a coordinator died during it

Rank 2, fixed.

**Found by** repeating `test_races_with_a_delete_under_load_while_coordinators_die`: it failed once in 15 runs.

**Cause.** A follow-up had reached only member A when B and C barred it, and the parent was erased. B died. The last search then waited, since A and C listed different things.
B came back without its bar, which is in memory, and took the follow-up. That was acknowledged, and so the `DELETE` had to refuse.

**Options.**

- Let a starting member take its peers' bars. One with an empty disk would then skip a follow-up that it had once saved, and call itself current: a loss, to cure a wrong status.
- Store the bar. That adds a commit to every `DELETE`, and an empty disk still forgets it.
- **Chosen:** the last search does not list a copy that nobody has acted on. An acknowledged stream is claimed at once, so such a copy is the one that the bar kept out. A and C agree, and the erasure covers it before B is back.

**Test.** `FollowUps.ThatABarHasKeptOutAreErasedThoughAMemberWithTheBarDies`.
