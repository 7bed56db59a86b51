# `reasoning_effort` and a message's `reasoning` were accepted and ignored

Rank 2, fixed.

**Found by** a model that read other servers' bug reports. With Qwen3's template, `"reasoning_effort": "none"` left thinking on, and a message's `reasoning` never reached the prompt.

**Cause.** `none` was listed as a neutral value, which it is only for a model that does not reason. Only one of the three names for reasoning was read.

**Fix.** An effort sets the template's own variables, or is refused if the model cannot be told it. All three names are one field. A pass through OpenAI's and vLLM's fields found more of the kind:

| Now applied | Now refused by name |
|---|---|
| `controls`; in Responses, `add_generation_prompt` and `continue_final_message` | `documents` that the template does not read; in Responses, `chat_template` and `previous_input_messages`; in a chat, `instructions` and `previous_response_id`; a message's `prefix`, `audio` or `refusal`; other servers' switches and budgets for thinking; `vllm_xargs`, `repetition_detection`, `stop_sequences` and a few more |

**Tests.** `tests/trained/test_chat_fields.py`.
