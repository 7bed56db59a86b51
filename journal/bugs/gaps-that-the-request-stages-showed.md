# Four gaps that rewriting the request path showed

Rank 3, fixed.

A model found them while [replacing flags with stages](../request-stages.md): the first from the code, and the others as differences between the simulator's traces.

| Gap | Cause | Fix | Test |
|---|---|---|---|
| A refused list left behind the choices that were being saved at that moment, and they were charged later | Only a choice that was opened, or refused as unknown, counted as possibly saved | An unanswered choice is taken back too | `ApiLists.AChoiceThatIsBeingSavedWhenItsListIsRefusedIsTakenBackToo` |
| A served list's choices stopped counting against `max_streams`. No release had this | The answer to `ListBegan` passed for the stream's ending | Only an ending frees the slot | `ApiLists.ItsChoicesStillCountAgainstTheLimitOnceTheyAreCharged` |
| A gateway sent one reader to two coordinators | It began again while its id was still in the list of those that wait | That list skips a trip that has a coordinator | `RelayTest.ATripThatIsSentAgainWhileItWaitsGoesToOneCoordinatorOnly` |
| A late answer to a reader's earlier round could end the next | Each round numbered its attempts from 1 | The numbers go on | `RelayTest.ALateAnswerToOneRoundDoesNotEndTheNext` |

Erasing every unanswered choice would have been simpler. But the erasure of an unknown id is saved, a key may have 10,000 of those, and a list that times out can have dozens of choices
in a queue. So such a choice gets its verdict in the ledger, and is erased only if the coordinator that is asked holds it. Otherwise it stays, unread and free, until it expires.
