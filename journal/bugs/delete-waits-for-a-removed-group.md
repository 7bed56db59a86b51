# Every `DELETE` got 503 for 7 s after a group was removed

Rank 3, fixed.

**Found by** the independent check's `cut-change-tenants`, at `moehub group remove --and-saved-streams`.

**Cause.** The links to a removed group go when the file is read. But gossip kept its row until the news was 5 s old, and a `DELETE` asks every row for follow-ups.

**Fix.** A group that a node's file has listed, and lists no more, leaves that node's table at once. One that it has never listed stays, since it may be new. A gateway does the same to the table that it is sent.

**Tests.** `GossiperTest.AGroupThatIsTakenOutOfTheFileLeavesTheTableAtOnceAndUntilItIsPutBack` and `GatewayOfTwoGroups.DropsAGroupThatLeavesItsFileBeforeAnyCoordinatorDoes`.
