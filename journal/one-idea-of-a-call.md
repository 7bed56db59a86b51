# One idea of a call

A family's template, its grammar and its reader each had their own idea of a call. Testers found eight ways in which they differed, and each earlier patch had left
siblings. So two properties came first, in `tests/unit/text/call_properties_test.cc`, and with the real templates and stock clients in `tests/trained/test_call_properties.py`:

1. What the template prints, the grammar allows and the reader returns unchanged.
2. After one slip or a cut, a call is right or no client runs it. A grammar forces no call that the model did not begin.

Of the 14 tests with real templates and clients, 11 fail with 0.14.0. The second property also found [a fault that nobody had reported](bugs/spare-brace-hides-a-member-in-the-wrong-object.md).

## Where a bare value ends

`BareValue` is a small machine that follows one value. The reader runs it, and the grammar's values are made by exploring its states, so the two cannot drift apart.

| Option | Result |
|---|---|
| The grammar ends a value at the first closing tag (0.14.0) | A forced call cuts a file that has `<parameter>x</parameter>` in it |
| It ends one only where the reader would | A model that wants to leave out a required argument stays in the value, with nothing to lead it on |
| **It ends one at a closing tag that nothing opened, and elsewhere where the reader would** | Chosen. The grammar counts one open element, and the reader any number |

| Grammar of a forced call | 0.14.0 | Now |
|---|---|---|
| GLM, a tool that is not strict | 1.5 KB | 6.5 KB |
| GLM, 20 strict strings | 39 KB | 34 KB |
| XML, a tool that is not strict | 1.6 KB | 15 KB |
| XML, 20 strict strings | 60 KB, 2 ms | 131 KB, 4 ms |
| XML, the most strict strings | Over 2,000 | Over 1,000 |

A forced call must be valid, but a model may leave out a closing tag in it, or quote a key.

| Option | A missing tag | A quoted key |
|---|---|---|
| Not whole (0.14.0) | Breaks the promise | Breaks the promise |
| The grammar forbids the key's tag | The model spells it otherwise, and the argument is lost in a whole call | Altered |
| The reader trusts the grammar | The argument is lost in a whole call | Right |
| A key of the tool's own ends the value at once | Right | [Wrong](bugs/forced-call-took-a-quoted-argument-for-its-own.md) if it is the tool's own |
| **Such a key ends it only if it is never closed, and the call otherwise lacks it** | Right | Right, unless the call lacks that argument and the key has no closing tag |

Forbidding was built first, and dropped for that first cell. It remains for a strict tool, whose grammar must know which argument comes next.

## What stops a client

The wrong guess was that arguments which are not JSON stop every client. The Agents SDK takes empty arguments for `{}`. In a stream, LangChain closes whatever is open and drops what
does not parse, so it ran all calls that ended in a comma. It gives up only at a bracket that closes nothing, and so that is the mark.

| For a custom call that is not whole | Result |
|---|---|
| Mark the item `incomplete` (0.14.0) | Both clients run it |
| End the response as `incomplete` | By its code LangChain still runs it, and a sound call beside it is lost |
| Stream it, and close it as a function's call | By its code LangChain keeps the deltas that it has |
| **Hold it back, and then choose its type** | Neither runs it. A long input brings no delta of its own until it ends |

## A call that the model did not begin

| Option | Result |
|---|---|
| Draw ahead until the tag is whole, and save only then | The engine would have to take tokens back, and 0.14.0 would draw such a stream otherwise |
| Allow only the tag's own token | Trained Granite spells its tag in several |
| **Give each part of the tag a way out** | Only the grammar and the reader change. The model keeps a stray `<` in its context |

The way out is a line break, or with gpt-oss a further channel. Going straight to the value would make `<t` and `rue` ambiguous.
Each state of the opening is both undecided and calling, so a redraw never takes a step towards a call. The writer now marks those states itself, which replaced
a walk through a second grammar. That walk ran for each choice on an API lane.

Trained Granite had one tool and 32 seeds, at a temperature of 0.8.

| Asked | 0.14.0 | Now |
|---|---|---|
| For an HTML tag, with `json_object`: answers that became a call | 29 | 0 |
| For two products' stock, with a strict or forced tool: answers with both calls | 28 | 28 |
| The same with no grammar: answers whose calls were all whole | 28 | 28 |
| To write a file with a custom tool: calls given as custom ones | 32 | 31 |

The values in the first row were poor: 27 had not ended after 40 tokens, and the five that were read described the tool. The one other custom call had no arguments.

## During an upgrade

A grammar is data, so 0.14.0 draws a new one alike. The reading is code, and saved streams keep theirs: 1.5 million random answers read the same in both releases under the four earlier readings.

| Option | Result |
|---|---|
| Keep the old reading until every group has a new store format | The faults stay for the whole roll, and in any new cluster that lacks a coordinator |
| Refuse tools until then | 503 in both of those cases |
| **Use the new reading at once, with a version that 0.14.0 refuses** | A node of 0.14.0 answers a resumable 503 for a stream with tools that a newer node began |
