# A line break after a strict call forced another call

Rank 1, fixed in 0.15.0.

**Found by** a tester, a model, on real processes with a scripted model.

**How it showed.** A model that ended a call with a line break, as Nemotron 3's template does, made the same payment twice.

**Cause.** After a call the grammar allowed a line break only before the next call. Granite's list had the same fault after a comma.

**Fix.** Beside a tool that is only strict, any text may follow a call. Elsewhere line breaks and the end may, and a further call comes only if the model draws its opening with no mask.

**Tests.** `CallProperties.AGrammarNeverForcesACallThatTheModelDidNotBegin`, and `test_what_the_template_prints_is_allowed_and_comes_back_unchanged` in `tests/trained/test_call_properties.py`.
