# After an upgrade from 0.7.0, a retry with a field that 0.7.0 ignored started a second stream

Rank 1, fixed.

**Found by** an independent tester of the operator's tools, a model, with `"add_generation_prompt": false` in a response.

**Cause.** Such a stream is found by the id that its release would have made, and the list of fields that 0.7.0 ignored had fallen behind.

**Fix.** The list was compared with every field name that the parsers have gained since. It now also has `text`, `add_generation_prompt`, `continue_final_message` and a message's `tool_calls`, and applies to completions too.

**Cost.** A keyed request with one of them is parsed once more.

**Test.** `test_a_retry_of_each_saved_key_joins_its_stream`, whose store from 0.7.0 was made again with three more bodies.
