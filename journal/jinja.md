# The template interpreter stays ours, and now has Python's values

## The problem

Tools could not be rendered: Granite's and Qwen3's templates need `tojson`, and GLM-4.5's and gpt-oss's also macros, `items()` and
two loop variables. Two faults had one cause, that values were `nlohmann::json`. Its objects sort their keys, while a model sees a
schema in the order of the request. And it has no methods, so `x.items is defined` was false. gpt-oss's template depends on that
without meaning to: `spec['items']` of an array schema with no `items` is the dictionary's method, which is true.

## Options

| Option | Found | Why not |
|---|---|---|
| A library from Debian 12 | No C++ one | |
| A library from conda-forge | `inja` 3.5.0; no `minja` or `jinja2cpp` | Inja is a language of its own in Jinja's style, over `nlohmann::json`. It was not tried |
| A copy of an outside interpreter | | None would keep users' text from becoming control tokens without changes to every operation on strings |
| Each family's format in C++ | | See [text](text.md): releases of one family differ |
| `nlohmann::ordered_json` for bodies | | It finds a key by going through all, so a body of 262,144 keys takes 3 x 10^10 comparisons to parse |
| **Our own, with new values** | About 2,350 lines, from 990 | Chosen |

A body with tools is parsed a second time, into these values. The sorted JSON stays for everything else, since keyed ids and digests
are hashed from it.

## What holds it together

- **Control tokens** still travel between two bytes that UTF-8 lacks. Each new operation on strings either passes those through or refuses.
- **One budget** counts steps, and 32 bytes of text as a step. It is charged where a value is made, so a new filter cannot forget it. It is
  thread-local, which hides it, but passing it would have touched every signature. Lists hold only data, so there are no cycles, and a
  macro cannot outlive its scope. Runs of operators are lists and not trees, because 30,000 additions fit in a template and not on the stack.
- **Same text or a refusal.** Where Python is odd and no template needs it, we refuse: `+` on a `safe` string escapes HTML, and `ß` becomes two capitals.

## A wrong guess

Following Jinja exactly seemed always right. But templates for images go through `message.content` as a list of parts. Given a string, Jinja goes through its
characters and silently writes none: LLaVA's gave `[INST]  [/INST]`. The old interpreter refused those by luck. A loop over a string is now refused on purpose.

## Checks

Against Jinja 3.1.6, set up as `transformers` 5.27.1 does. `tests/trained/test_jinja.py` and `test_real_templates.py` keep all but the larger run.

| Cases | Same text | Both fail | We refuse | Other |
|---|---|---|---|---|
| 20,000 random programs | 18,279 | 1,150 | 570, of which 527 loop over a string | 1: a syntax error in a branch that is not reached, which only Jinja minds |
| 66 templates of `trl` 1.16.0, each with 40 random chats with tools | All that Jinja renders | The rest | 0 | 0 |
| Its 6 other templates, for images | | | All | |

gpt-oss's template takes 0.07 s for 500 calls and runs out of steps, after 0.4 s, for 1,500. Qwen3's and GLM's take under 0.5 s for 20,000.
The fuzzer ran 570,000 templates in four minutes and found nothing.
