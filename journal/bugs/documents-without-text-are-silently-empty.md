# Documents without a `text` reached the model empty

Rank 2, fixed.

**Found by** a tester of clients, a model, on real processes.

**How it showed.** With `documents` as strings, or with `page_content`, trained Granite said that the fact was not in the document.

**Cause.** Their shape was not checked, and the template prints a missing `text` as nothing.

**Fix.** They get a 400 unless they are a list of objects with a `text`.

**Cost.** A template that reads another shape must get it by `chat_template_kwargs`.

**Test.** `test_a_document_is_in_the_prompt_or_refused` in `tests/trained/test_conversations.py`.
