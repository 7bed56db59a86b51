# gpt-oss could be imported without `<|call|>` as an end token

Rank 3, fixed.

The tester of assumptions, a model, found this by reading. Such a model goes on after a call, and what it invents as the
result is shown as text. The project's own test models for this template had the flaw.

The import now refuses it and names the setting. A folder that was imported so refuses `tools`, unless
`allow_outdated_model` is set.

Test: `test_harmonys_call_must_end_an_answer` in `tests/trained/test_import_safety.py`.
