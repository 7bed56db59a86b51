# A killed import's drafts stayed after the rerun

Rank 3, fixed.

An import writes each file as `FILE.THREAD.part` and then renames it. A kill left one such draft for each thread, each up to a weight file's size.
A rerun has other thread ids, so it never replaced them.

A rerun now removes them before it checks the disk's room. It does so only while it holds the folder's lock, and only if the folder has this import's `config.json` and no manifest.
It takes only regular files with a draft's name for one of its own files. A first try refuses a folder that already has such a name, so a rerun cannot mistake that file for a draft.
A node that fetches weights keeps its drafts under `.fetching`, where an import never looks.

Two cases remain. A draft of `config.json`, a few kB, stays, since it is written before anything marks the folder as an import's. On a file system without locks, all drafts stay.

Test: `test_a_rerun_removes_a_killed_imports_drafts_and_nothing_else` in `tests/trained/test_import_limits.py`.
