# Qwen3-Coder's calls, and hosted tools

## The problem

A checkpoint whose template writes `<function=NAME>` and `<parameter=KEY>` imported without a word, and then refused every request with tools.
Codex CLI lists `web_search` beside its functions, and got a 400 for it.

## Choices

These were reasoned, and not measured. [Some were changed later](one-idea-of-a-call.md).

- **The values are GLM's problem again:** a string has no quotes, so only the schema tells it from a number. `BareArguments` now does that for both readers, and
  the schema's grammar takes its tags from a `PairSyntax`. One reader for both was rejected, since GLM's keeps the readings of three earlier releases.
- **`True`, `False` and `None` count as JSON's constants** where the schema allows those, since the template prints earlier calls in that way. Under a strict tool's grammar
  they are text, or a string `"None"` would turn into null.
- **A missing `</function>` is forgiven,** since it loses nothing. A missing `</parameter>` makes the call not whole.
- **Such a request waits for `store_format` 7,** since 0.13.1 could not word its answer.
- **Hosted tools are left out of the prompt,** by a list of names. Dropping every unknown type would also hide tools that the client runs itself.

## Not checked, and not built

- The tests use Nemotron 3's template from `trl`, which has the same calls. Qwen3-Coder's own was compared with it only by reading, and no trained model has written such a call here.
- A call without its opening `<tool_call>` stays text.
- Codex CLI's `namespace` and `custom` tools still get a 400. They need new kinds of items in a response, and no recording of the real client was at hand.
