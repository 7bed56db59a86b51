# `plan --write` with a new layout overwrote the operator's `hub_lanes`

Rank 3, fixed.

Suspected in a check by a model. The cluster file does not say whether `hub_lanes` was chosen or settled, so a new
layout always reset it, in `moehub up` too. It is now reset only if it is the old layout's default.

Also: `--set settings.model=PATH` was written without that folder being opened, since only `model=` was looked for.

Test: `test_a_new_layout_is_written_with_its_whole_cut`.
