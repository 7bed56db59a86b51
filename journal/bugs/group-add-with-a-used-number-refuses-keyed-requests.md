# A new group with a used number gave keyed requests 503 until it ran

Rank 2, fixed.

**Found by** an independent tester, a model, on real processes. A trial was removed, and the next `group add` took its number.

**Cause.** What was known of a group's keys went by its number and outlived its removal, so the new group had to be asked.

**Fix.** A removal clears the census's note that the group was given keys. For a number that is used again only that note counts, and a file that gives it keys, or its own news of any, sets it.

**Test.** `test_new_keys_do_not_wait_for_the_next_group_with_its_number`.
