# A reader that was paused for want of a majority's word got no keep-alives

Rank 3, partly fixed.

A model that tested clients' histories found it. Behind links that were 2 s slow, a live gateway's client got no byte for 25 s.

**Cause.** The whole connection was paused, although it held no text.

**Fix.** Only the wording stops, so comments pass. For a reader that is behind, that holds once a comment is due: the few events that are already worded would go out even after an erasure.

**What remains.** A connection that stands inside an event of over 64 KiB, or inside the answer's last events, is still paused whole, for `stall_timeout_s` at most. That cannot be mended: a comment inside an event would corrupt it,
one after the last would be outside the answer, and to finish the event first would send text that may have been erased.

**Test.** `GatewayLane.AReaderThatAwaitsAMajoritysWordGetsKeepAlivesAndNoTokens` and `SoDoesOneThatWasBehindWhenItsPauseBegan`. Expected to fail:
`OneThatIsBehindInItsLastEventsShouldNotBePausedWhole`.
