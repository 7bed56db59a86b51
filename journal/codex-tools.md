# Namespaces and custom tools are shown as functions

Codex CLI offers `apply_patch` as a `custom` tool with a Lark grammar, and each MCP server as a `namespace`. Both got 400, so it could not take a turn. No model here was trained on either form.

| Choice | Options | Why |
|---|---|---|
| A namespaced name | `a.b`; **`a__b`** | Harmony reads a dot as its own namespace. A name that two tools would share is refused, and the saved format maps each name back, so `__` within a name is harmless |
| A namespace's description | In every tool; **in its first** | An MCP server can have dozens of tools and a page of instructions |
| A custom tool's grammar | Refuse it; enforce it; **show it** | Refusing keeps Codex out. The matcher has no Lark, and the grammar would have to be applied through JSON's escapes. A function's schema is not enforced either unless it is `strict` |
| Its input's deltas | One at the end; **decoded as they come** | A patch can take a minute. A closing quotation mark is held until more than braces follows, so an unescaped one loses nothing |

0.13.1 would word such a call as a plain function's, so these requests wait for store format 7, as XML calls do.

Codex CLI 0.106.0 from conda-forge, with its freeform `apply_patch` on, took a turn with Granite. That version sends no namespaces, and Granite made no call. Calls are tested only with written answers, against the types of OpenAI's Python SDK 3.77.
