# Deciding a call only when it is known

Two kinds of wrong answer had one cause. The server decided that something was a call, or a whole call, before the model had shown it.
This page is about 0.14.0. [One idea of a call](one-idea-of-a-call.md) has what came after it.

## Whether a call is whole

A model may write `{"name": "f"}, "arguments": {...}}`, or a complete call and then a comma. The two look alike at the comma. A response closes an item when the next one opens, and
the comma is text, so 0.13.1 had to guess. It called both `incomplete`, and left JSON arguments in both.

| Option | Result |
|---|---|
| Guess "whole" at the comma (0.13.0) | A tool runs without its arguments |
| Guess "not whole" (0.13.1's responses) | A sound call is dropped, and a client that ignores `status` still runs the other |
| Mark the call after text has followed (0.13.1's chats) | Right for a chat. A response would need a delta for a closed item |
| **Hold back what follows the brace** | One reading for both APIs, in which only the last part ever grows |

The wait is usually one token. The earlier readings stay, since saved streams have them. An answer that is cut off during the wait gets a call that is not whole.

In Granite's list a comma and a brace usually begin the next call, and Granite writes the name last. So that object counts as stray arguments only once it has closed with no name.

## Whether to call

With a format beside tools, [the mask gave the chance of prose to calls](bugs/format-beside-tools-turns-the-answer-into-endless-calls.md). That page has the numbers for prompts and a bias.

Now a token is drawn with no mask wherever the allowed tokens include both some that begin a call and some that do not. A refused token is drawn again from the latter.
So with one seed, a format begins a call at just the positions where the model would without it. A model that draws `<` for some other purpose still gets a call,
since that token is delivered before the next is known.

Trained Granite had one tool, at a temperature of 0.6. Each cell is how many of 16 seeds began a call. The others began JSON where there was a format.

| | No result yet | The result | A result that asks for a second call |
|---|---|---|---|
| No format | 16 | 0 | 16 |
| `json_object`, 0.13.1 | 16 | 16 | 16 |
| `json_object`, now | 16 | 0 | 16 |

| Choice | Why |
|---|---|
| Two ordinary draws, and not one with a new kind of question | A split head's workers need no change. A redraw costs one more product of the head, usually once in an answer |
| The redraw inverts the seed | With the same point, the second token would depend on where the refused one lay |
| Mark states of the one grammar, and save no second grammar | A second would double what a large schema saves, and the work of each mask |
| Find the states by walking a small grammar of leads beside the whole one | It reuses the code that writes reasoning and channels, so `<think>` against `<tool_call>` needs no rule of its own |
| Append the marks after naming | A keyed stream's id and seed are hashed from its grammar, and must stay those of 0.13.1 |

Two attempts with one key can now have one id and different tokens, if one came before store format 7. A dated prompt has the same trouble, so such a request takes its
rule: it begins again only if no disk can have forgotten another attempt.

## During an upgrade

Both changes wait until every group has store format 7. Until then a stream is drawn and read as 0.13.1 does, and equals that release's reference. Refusing such requests meanwhile would have stopped the upgrade from rolling.

A new cluster lacks the format too, until its coordinators have met. At first it took the earlier way, and so [differed from its own reference](bugs/new-cluster-draws-as-the-release-before.md).

| Option | Result |
|---|---|
| Refuse a format beside tools until format 7 | One rule, but 503 for the whole of a roll, or of a trial with one old coordinator |
| Begin a new store in format 7 | A replaced disk would take a group of 0.13.1 there, and a group that has never started would still be unknown |
| Tell in each group's news whether an old coordinator has been heard | A new field, which a restart forgets |
| **Take format 6 in the census as the mark of an upgrade** | Chosen. 0.13.1 saves it there and this release does not, so no message or store changes |

Without that mark or format 7, a format beside tools waits, and then gets 503. Other requests with tools take the new reading at once, since 0.13.1 refuses to read those streams.

Gateways are upgraded last. One of 0.13.1 answers 503 for a stream with the new reading, instead of giving it other event numbers. The streams that it begins itself keep the old reading.
