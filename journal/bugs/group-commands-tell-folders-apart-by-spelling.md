# `group switch` left aliases behind if a model's path was spelt in two ways

Rank 3, fixed.

A tester of several groups, a model, found it on real processes. The alias got 404 after the removal.

**Cause.** Nodes normalised paths, and commands compared them as written.

**Fix.** A file that is read for editing gives each folder the first of its spellings.

**Test.** `RandomGroupEdits`, which respells every path before each edit.
