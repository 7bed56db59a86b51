# A sound draft is left out at a restart long after a peer's return

Rank 3, fixed.

**Found by** a tester of the fixes, a model, on real processes: 3 runs of 3. [A fix of ours](second-restart-turns-a-snapshots-draft-into-a-note.md) caused it.

**How it shows.** c2 saves a draft of its note while c1 is away. c0 goes down, c1 returns, and 10 s later c2 restarts. Up to 64 unsaved tokens are charged, with every disk intact.
The window lasts as long as c0 is away, since c2 cannot become current until then.

**Cause.** A draft's list of unheard peers never shrinks. c1 greets the boot that wrote the draft, and remembers its later writes. So the next boot takes the draft for a snapshot's.

**Now.** 0.14.0 [charged the longest copy](../longest-copy.md). [Today's notes](../unsaved-tokens.md) need no date, and outlast a restart of the process. A reboot is [still open](unsaved-tokens-are-charged.md).

**Test.** `AnyFate`.
