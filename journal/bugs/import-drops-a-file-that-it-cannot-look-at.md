# `import` left out a file whose link was broken

Rank 2, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** `generation_config.json` was a link whose target had gone, or its `stat` failed. The import succeeded, and the model answered otherwise.

**Cause.** Any failure of `exists` counted as no file.

**Fix.** `is_absent` is true only if the name itself is known not to be there. The text files, the index, an adapter and further templates are all looked for so.

**Tests.** `test_a_broken_link_is_not_a_missing_file`.
