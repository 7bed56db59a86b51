# A withdrawn choice could be freed while it asked for a grace

Rank 3, fixed.

**Found by** a model, by reading. It has not been seen in a run.

**Cause.** A withdrawn request was destroyed at once. If it was a keyed choice whose client had just left, its key's counter could still call back into it.

**Fix.** It stays until its slot has been let go. It costs nothing.

**Test.** None shows it.
