# `moehub up` waited for ever if the model lacked a file

Rank 2, fixed.

**Found by** a tester, a model, that interrupted a copy of the model.

**How it showed.** With one experts' file absent, `up` repeated that no worker held those layers, and never named the file.

**Cause.** Nodes wait for a peer that has the file, but those of `up` share one folder. Only the head's file was checked, and in a new folder not even that, since the check ran before the cluster had workers.

**Fix.** `up` compares the folder with the manifest's names and sizes before it starts a node.

**Tests.** `test_a_model_that_lacks_a_file_of_one_span_is_refused`.
