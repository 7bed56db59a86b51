# The eleventh batch with one output path has its lines refused

Rank 3, open.

**Found by** a tester, a model. Twelve jobs ran in turn, each in a new folder at one path, with one `custom_id`. The last two got 409.

**Cause.** A request's key is made of the path and the `custom_id`. After a 409 the command tries ten keys, and a new folder begins at the first.

**Not tried.** Put the body's hash in the key. A batch that 0.14.0 began must still find its streams.

**Test.** `test_any_number_of_batches_may_use_one_output_path_in_turn` is expected to fail.
