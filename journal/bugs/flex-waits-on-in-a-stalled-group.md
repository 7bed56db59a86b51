# Flex requests waited on in a group that computed nothing

Rank 3, fixed.

In the simulator (`--long-faults`, seed 2698024326 of commit b933f0ae), a flex request heard nothing although its group had long stopped computing.

**Cause.** A coordinator tells a flex request's lane to wait on as long as the line moves. It took any stream at a hub for movement, also one whose steps never came back.

**Fix.** The line moves only while some hub's count of tokens and prompt positions rises. After `stall_timeout_s` without that, flex requests get 503.

**Test.** `CoordinatorBounds.FlexIsToldToWaitOnOnlyWhileTheHubsGetSomethingDone`.
