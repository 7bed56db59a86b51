# Forced custom tools were translated on the threads for short requests

Rank 3, fixed in 0.15.0.

**Found by** a tester, a model, on real processes.

**How it showed.** Beside one key's 1,500 forced custom tools, another key's short request took 0.68 s, where it took 0.025 s alone.

**Cause.** The threads were chosen by words that such a body lacks. `json_object` was missed too, and `/tokenize` never looked, so a short body's schema was translated on the lane.

**Fix.** A forced call and `json_object` go to the schemas' threads, from `/tokenize` too. A prompt that is longer than the context gets no grammar. The short request now takes 0.02 s in both cases.

**Tests.** `SchemaJobs.AreToldFromPlainOnesHoweverTheyAreSpelt`, `ToolCallsTest.APromptThatIsTooLongIsRefusedBeforeItsSchemaIsTranslated`.
