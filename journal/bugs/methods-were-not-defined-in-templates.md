# In a template, `x.items is defined` and `dict is defined` were false

Rank 2, fixed.

**Found by** a model that read other interpreters' sources. A template that tells a dictionary from a string in that way silently took the wrong branch.

**Cause.** Methods and functions existed only as calls, not as values.

**Fix.** [They are values](../jinja.md). Every method that Python and the sandbox have is defined, and one that we lack fails only when it is called.

**Tests.** `ChatTemplate.FollowsJinja`, and `test_random_programs` in `tests/trained/test_jinja.py`.
