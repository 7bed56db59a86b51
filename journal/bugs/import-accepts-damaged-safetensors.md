# An import accepted safetensors files that the format's library refuses

Rank 1, fixed.

A header that gave two tensors the same bytes was imported, and so was a file with bytes added. If those were inserted before the end, every later weight was wrong.

**Cause.** Each tensor's range was checked only against the file's size.

**Fix.** The ranges must cover the data exactly once.

**Test.** `test_a_file_that_the_safetensors_library_refuses_is_refused`.
