# After an upgrade from 0.10.0, a retry whose model name had become an alias got a second answer

Rank 1, fixed.

**Found by** an independent tester of upkeep, a model, who upgraded and changed the model in one stop.

**Cause.** 0.8.0 to 0.10.0 left `model` out of the digest. That digest was looked for only by requests that named the lowest group's present model, as a guess at what the old release had served. So the old name missed its streams, and the new name joined them.

**Fix.** Every keyed request looks for it. One that finds a stream with another model's name searches again, by today's digest alone. An erasure has no name, so it holds for every model.

**Cost.** A retry by an alias of another model's stream from 0.12.0 or earlier searches twice.

**Test.** `test_a_key_that_was_saved_without_its_models_name_is_joined_by_that_name_alone`. It replaces a unit test that demanded the guess.
