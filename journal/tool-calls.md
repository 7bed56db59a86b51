# Reasoning and calls are a function of the saved tokens

## The problem

11 of 12 calls from agent frameworks got a 400 for `tools` or `response_format`. And a stream here can be resumed at any token on any coordinator, so
what a parser has shown must be shown again exactly, ids included.

## Decisions

| Question | Chosen | Against |
|---|---|---|
| One parser or two | One, fed a token at a time. The whole answer is the same parser run to the end, and parts only grow | A pattern over the whole text is simpler, but a call that was streamed cannot be taken back, so the two would disagree on malformed ones |
| Save the parts, or the means to find them | An `AnswerFormat` with the request: syntax, marker ids, where the prompt left off | Saved parts would touch records and repair. Reading the format from today's template would change a replay after a change of model |
| Where it is saved | After the bytes that ids are hashed from, as are a turn's details | Inside, it would have changed the id and seed of every keyed Qwen3 chat |
| How a family is known | By what its template writes | By `model_type`, a fine-tune with another syntax would be misread. An unknown template refuses tools |
| Markers | Tags count as text, however they are cut. Harmony's count only as control tokens | Granite 1B writes `<tool_call>` as plain text and not its control token. gpt-oss can quote `<\|end\|>` |
| When a call appears | Once its name is known. Arguments then stream as written | Whole calls would be simpler, but a long argument would show nothing for minutes, and a cut one would vanish |
| Event numbers in Responses | Counted by replaying the tokens | "Token N is event N + 4" needs the first item before the first token. Plain answers keep it, and their fast path |
| `strict: true` | Refused | Accepting it would let the Agents SDK and Pydantic AI run unchanged, but promises what nothing enforces |
| An effort of `low` or `high` for a model with only a switch | Refused | Taking both for "on" ignores what was asked |
| `parallel_tool_calls: false` | Later calls are hidden | Stopping the stream needs the engine to parse |

A control token adds no text, so while a possible stop string is held back it would overtake that text. It waits in a queue with its offset.

GLM's values have no quotes or escapes. So the schema's string parameters are saved, and `</arg_value>` closes a value only before another tag.

## A wrong guess

Held text is given up whole when an answer ends, and at first that also held inside GLM's arguments. The test that cuts a call at every byte showed `</arg_val` in them.

## Checks

Granite 3.1 1B, greedy, one tool. Each loop was a call, its result and a right answer, in both APIs, streamed and not:

| Client | Result |
|---|---|
| OpenAI SDK 3.77.0, with two calls, and the coordinator killed within the first | Completes; `tests/trained/real_tools.py` |
| LangChain 1.7.2 | Completes unchanged. An overflow raises its `ContextOverflowError` |
| Agents SDK 0.30.0, Pydantic AI 2.85.0 | 400 for `strict` by default; complete without it |

The other three syntaxes have only been given answers that we wrote, after their templates.
