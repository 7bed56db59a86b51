# Saved streams did not survive a change of the coordinators' names

Rank 1, fixed.

**Found in** a check by a model. The manual allowed the change, but every folder was then refused, and only emptying them brought the group back.

**Cause.** A store refused any other list of members, and records named boot ids by their place in that list.

**Fix.** Such a folder is taken over as a suspect disk, so its member merges from all of the new group. Boot ids are now looked for by value. The folder remembers its former group, and is not used until all of that group's folders,
or a majority that are intact, are running. Otherwise going from three to one would silently drop what only the other two had saved. `moehub declare-lost --accept-loss` with the coordinator's own name goes on without them.
The same rule keeps another group's folder out, and a start with the wrong cluster file can be taken back.

**Cost.** None while the names stay.

**Tests.** `Regrouping.*` and `test_streams_outlast_a_change_of_the_coordinators_names`.
