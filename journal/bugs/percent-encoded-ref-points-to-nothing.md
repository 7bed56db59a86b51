# A percent-encoded `$ref` pointed to nothing

Rank 3, fixed.

The testers of schemas and of assumptions, both models, referred to `Page<Item>` in the standard's way, and got a 400. A
reference is a URI's fragment, and only the pointer's own escapes were undone.

Each step is now decoded first, unless it names a member as it stands, which keeps unescaped references working.

Test: `AReferenceMayHavePercentEscapes` in `tests/unit/text/grammar_test.cc`.
