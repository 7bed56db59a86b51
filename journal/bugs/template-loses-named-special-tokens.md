# A chat template's `sep_token` or `eot_token` was printed as nothing

Rank 2, fixed.

**Found in** a check by a model, which compared `/tokenize` with `transformers`. A chat then had no end of turn. Granite's template uses no such token.

**Cause.** The template got four named tokens, and an undefined variable prints as nothing.

**Fix.** It gets every `*_token` and every named extra token, and a request cannot replace them. That changes a chat's ids, so it is version 3 of the
tokenizer's rules, which `import` writes only if the template mentions such a name. An older folder keeps its ids, and [refuses a chat](../outdated-folders.md) that would lose such a token (`OldFolder.RefusesAChatThatWouldLoseANamedToken`).

**Elsewhere.** The same check listed smaller differences from Jinja, all silent. These are mended for every folder, since they are the program's faults and no rule of the folder:

- True equals 1, and false 0.
- A namespace is one thing under all its names, and is true when empty.
- `loop.depth`, macros and the built-in functions are defined.
- `{%-` strips every Unicode space, and `%Z` prints nothing.
- A control token travelled through the template as its id, so `'1' in eos_token` could be true. It now travels as its text between two marks. Searches see that text, and a `split` or `strip` that would cut it is refused.

**Cost.** None.

**Tests.** `Checkpoint.TheTemplateGetsEveryTokenThatHasAName`, `ChatTemplate.FollowsJinja` and `ChatTemplate.LooksAtAControlTokensTextButNeverCutsIt`.
