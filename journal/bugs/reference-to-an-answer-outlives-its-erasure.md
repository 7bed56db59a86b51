# A reference to an answer outlives the erasure that takes that answer

Rank 2, fixed before any release had it.

**Found by** the independent history check, with two groups and one's majority frozen for 1.5 s. `DELETE ?follow_ups=erase` of a turn took its follow-up too. A request that
referred to that follow-up's answer was saved after the search, and survived with the answer's text.

**Cause.** An answer is no copy of the turns before it, so such a request listed only the answer's stream as its source. A search comes to it by way of that stream, but the
erasure that catches a race covers only what lists the deleted turn. The author had seen this case, and wrongly judged that only the named stream's text had to go.

**Fix.** It lists the answer's sources too, up to 4,096 of them.

**Test.** `test_a_reference_to_an_answer_follows_every_turn_before_that`, which makes the search's way impassable and so needs no race.
