# A coordinator that had been cut off gave one key a second stream

Rank 1, fixed.

**Found by** the simulator with `--changing-groups`, in one seed of 600, and traced by a developer, a model. It was not run on real processes.

**Seen.** A coordinator was cut off while its group saved a keyed stream, and then the keys were given to another group. Just after its links returned, it was sent a retry. That began a second stream in the other group.

**Cause.** A search leaves out a group that holds no keys from before the change. A coordinator answers that for its group from its own records, and gossips it. It did so whenever it was current, which it stays while it is cut off or frozen.
Its lane waited only for the ledger, which came before the records.

**Fix.** A member says what keys its group holds only while it has all that a majority had 3 s ago. Otherwise its last word counts as a silent group's does, so after a change the group is searched. While heartbeats show no changes, a pull of the ledger each second proves them fresh. Pulling records instead was tried first, but an idle group is meant to send none of those.

**Cost.** One small question and answer a second for each peer. A coordinator that is over 3 s behind searches its own group after a change.

**Test.** `KeyClaims.AMemberThatWasCutOffDoesNotSayThatItsGroupHoldsNoKeys`.
