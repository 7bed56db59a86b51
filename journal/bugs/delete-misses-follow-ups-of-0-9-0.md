# A `DELETE` misses some follow-ups that 0.9.0 or earlier saved

Rank 1. The rest is a limit.

**Known** since follow-ups were first traced. `DELETE` gives 200 while the text lives on, for at most a stream's life after the upgrade.

**Cause.** Those releases saved only `previous_response_id`. So a chain broke at any turn that was gone, and an `item_reference` left no trace.

**Fix.** The conversion now gives each turn all the earlier ones that its store still holds. A turn that expires or is erased after the upgrade hides nothing in that group.

**The limit.** An `item_reference`, and a chain that was already broken or that leads through another group. No exact fix exists: those releases saved a turn that was referred to just as one that the client typed again.
And once the middle turn of three has gone, the store is the same whether that followed the first or typed it again.
Matching by text would make `follow_ups=erase` destroy unrelated conversations that begin with the same "Hello". Refusing would block the `DELETE` of every old response whose owner has a later one.

**The default.** A `DELETE` erases what is traced, and nothing else. `moehub erase` takes all of a key's streams, traced or not.

**Cost.** The conversion reads the requests twice.

**Tests.** `test_a_turn_of_0_9_0_that_goes_after_the_upgrade_hides_no_follow_up`. `Upgrade.TracesAConversationOnlyAsFarAsATurnThatWasAlreadyGone` asserts the default.
