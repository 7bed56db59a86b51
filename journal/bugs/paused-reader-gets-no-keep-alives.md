# A reader that was paused for want of a majority's word got no keep-alives

Rank 3, partly fixed.

A model that tested clients' histories found it. Behind links that were 2 s slow, a live gateway's client got no byte for 25 s.

**Cause.** The whole connection was paused, although it held no text.

**Fix.** If the kernel has taken everything, only the wording stops, so comments pass.

**What remains.** A client that was behind when its pause began gets no comments until the pause ends. Its connection may stand inside an
event, and the rest of that must not be sent.

**Test.** `GatewayLane.AReaderThatAwaitsAMajoritysWordGetsKeepAlivesAndNoTokens`. Expected to fail:
`GatewayLane.SoShouldOneThatWasBehindWhenItsPauseBegan`.
