# `import` refused a template for a macro that no chat calls

Rank 3, fixed.

A check by a model found it with a filtered loop such as Qwen3-Coder's macro for tools has. Unknown filters
failed only when reached, but unknown syntax failed as the template was read.

A macro's body is now skipped unread. Any other tag that does not parse is skipped up to its closing tag, and becomes a
step that fails when it is reached. An `else` that the parser does not expect makes the whole statement such a step, or
a loop over nothing would silently have left it out.

That was not enough for the original script, which has a tuple in a condition after `tools and`. So a bracket that does not
parse is likewise skipped, and fails when it is evaluated.

Test: `ChatTemplate.UnknownSyntaxFailsOnlyWhereItIsReached` in `tests/unit/text/checkpoint_test.cc`.
