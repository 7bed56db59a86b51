# `moehub batch` lost every later answer once its output had been edited

Rank 1, fixed.

A tester of schemas and batch files, a model, found it on real processes. After `sed -i`, it reported 41 of 41 done, and 36 were in no file.

**Cause.** It went on writing to the file that it had opened.

**Fix.** Before each line and after each sync it compares the path's inode and size with its own, and stops if they differ. A rerun joins the streams
of the missing lines. Reading the file again unasked was declined, since an editor may be halfway through writing it.

**Cost.** An edit stops the batch.

**Test.** `test_no_edit_of_the_output_loses_changes_or_repeats_an_answer`.
