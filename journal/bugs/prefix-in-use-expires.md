# A prefix expired while it was in use

Rank 3, fixed.

One question a minute about a document of 21,900 tokens got its first token after 7, 10, 8, 6 and then 184 s.

**Cause.** A prefix went four minutes after it was added, so that erased text leaves the workers within five.

**Fix.** It goes four minutes after a request last named it. Only a request with the same owner, salt and text can, so the
text is then that request's too.

**A trap.** A prefix is a finished stream's whole cache, or a copy of its rings. So it also holds up to a block of rows with which that
stream went on, and whatever its pages held before. A prefix that outlives its first four minutes has all that zeroed, once.
Doing so at every stream's end would touch up to half of each cache for nothing.

**Tests.** `UnmirroredPrefixes.OneInUseStaysAndThenGoesWithinFiveMinutes`, and
`PrefixStore.APrefixThatStaysKeepsNothingOfHowItsFirstStreamWentOn`. The first passed without the fix while it had mirrors,
which get a new copy at each use.
