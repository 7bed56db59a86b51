# A sound draft is left out at a restart long after a peer's return

Rank 3, a limit.

**Found by** a tester of the fixes, a model, on real processes: 3 runs of 3. [A fix of ours](second-restart-turns-a-snapshots-draft-into-a-note.md) caused it.

**How it shows.** c2 saves a draft of its note while c1 is away. c0 goes down, c1 returns, and 10 s later c2 restarts. Up to 64 unsaved tokens are charged, with every disk intact.
The window lasts as long as c0 is away, since c2 cannot become current until then.

**Cause.** A draft's list of unheard peers never shrinks. c1 greets the boot that wrote the draft, and remembers its later writes. So the next boot takes the draft for a snapshot's.

**Now.** Drafts are gone, and a stream without an ending [costs its longest copy](../longest-copy.md). The 64 tokens are that rule's [bound](unsaved-tokens-are-charged.md).

**Test.** `AnyFate.CostsWhatWasDeliveredOrLittleMoreAndNeverFalls`.
