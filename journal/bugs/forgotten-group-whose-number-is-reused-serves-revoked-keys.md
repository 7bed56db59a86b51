# A forgotten group whose number was used again served for ever, revoked keys too

Rank 1, fixed.

**Found by** a tester of the operator's tools, a model, on real processes. A lost group was forgotten, and `group add` gave its number and names to new hosts. A key was revoked, and the old hosts booted. They answered that key, and saved streams that no erasure or usage reached.

**Cause.** The other groups refuse a name at a wrong address, and did not say why. To the old hosts that looked as if the others were down, so their own majority vouched for their keys.
Had the successor had other names, the old hosts would have been let in, and would have taken the census's new generation for their own.

**Fix.** A node that refuses a link because the name has answered elsewhere first sends `NameIsTaken`. A coordinator that is told so by another group, and has no news of that group, serves nothing and vouches for no key.
That ends with any news of that group, so a coordinator that has only moved is not stopped by one old file. A group that has been out of the census also stays stopped, and spreads no news of itself, until another group's file lists it by name.

**Not chosen.** Never giving a number or name out again. The operator deletes a lost group's tables by hand, so the file has no trace of them, and names can be given by hand too.

**Cost.** A new kind of message, and a field in gossip. Nodes of 0.14.0 neither send nor heed them. Until it reaches another group, the old group [still serves direct callers](forgotten-group-returns-with-erased-streams.md).

**Tests.** `ReplacementTest`, and `test_it_serves_nothing_once_other_hosts_have_its_number` in `tests/cluster/availability/test_forgotten_groups.py`.
