# An interrupted `moehub erase` made an acknowledged stream unreadable for 49 s

Rank 3, fixed.

The simulator and a check by a model both found it. A request was acknowledged by two coordinators, one of which died.
After the first step of an erase, the third refused to copy it, so reads got 503. No release had this code.

**Cause.** [The notice of a cut-off](late-erase-covers-later-streams.md) kept out every earlier copy that nobody had
acted on. A narrower check had been added to replace that one, but the wide one was left in.

**Fix.** The wide check is gone. The narrow one has since gone too, because every request asks for the cut-off first.

**Test.** `Erasing.ACutOffThatIsNeverUsedKeepsNoAcknowledgedRequestOut`.
