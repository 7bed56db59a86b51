# A second restart turned a snapshot's draft into a note

Rank 1, fixed.

**Found by** a tester of the fixes, a model, on real processes. It needs a snapshot that is put back while the workers restart and the witness is away.

**How it showed.** c1 served from such a snapshot while a stream was deleted, and restarted before the witness returned. 176 tokens had been delivered, and 10 were charged.

**Cause.** [A fix](unsaved-tokens-are-charged.md) let a later boot make a note of an earlier one's draft. But a boot compares the peers' memory only with its own first write counter, which the earlier boot's commits had raised.
A restart just after a recovery, before the draft was withdrawn, did the same.

**Fix.** A draft saves its boot's first write counter, and which peers that boot had not heard. It counts only if none of those remembers a later write. So nothing rests on its withdrawal in time.

**Cost.** One more count in a draft. If such a peer returns and the member restarts before it is current and has made the note, [a sound draft is left out](sound-draft-is-left-out-long-after-a-peer-returns.md), and up to 64 unsaved tokens can count.

**Not used.** Keeping that counter in the header would also expose a snapshot that restarts again *before* the stream goes, which [stays unnoticed](snapshot-and-erasure-leave-usage-short.md).
But a peer can hear a new counter before the member has saved their greeting. A crash then would make an intact disk suspect, and stop older streams.

That fix went with those notes in 0.14.0. [Today's](../unsaved-tokens.md) pass the same tests.

**Tests.** `UsageAfterSnapshot.ItCountsInFullThoughLaterCommitsHideTheSnapshot` and `ItCountsInFullThoughTheMemberRestartsAsItRecovers`.
