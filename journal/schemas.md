# A schema becomes a deterministic automaton, which the stream saves

## The problem

The Agents SDK and Pydantic AI send `strict: true` and `tool_choice: required` by default, and got a 400. To enforce those,
every driver of a stream must compute the same mask at each token, also after an upgrade, and the mask is computed on a hub
lane that other streams share.

## A library or our own

| | xgrammar 0.2.9 | Our own |
|---|---|---|
| Source | 42,000 lines, 2.8 MB, only as a Python source package | 2,100 lines |
| Fetching | `pip download` took 7 s and installed the package's build tools, so `make` would need a virtual environment first | None |
| Building, with g++ 12 at `-O2` | 148 s of CPU, beside a clean `make` of 53 s on 32 cores | 20 s of CPU |
| Masks in a later release | They changed at 1, 38 and 2 of 109 steps from 0.2.0 to 0.2.4, 0.2.8 and 0.2.9, so each version ever pinned would have to stay linked | Defined by one paragraph of docs/schemas.md |
| Schemas | More, and grammars too | OpenAI's strict subset but for a fractional `multipleOf`, and also optional properties, lengths, maps and tuples |

It does build. The row on masks decided. No other C++ library was found in Debian, conda-forge or PyPI.

## Decisions

| Question | Chosen | Against |
|---|---|---|
| What is saved | The automaton: 5 KB for four properties, at most 6.8 MB | The schema is smaller, but then no bug in its translation could be fixed without changing running answers, and each new driver would translate it on a hub, for up to 1 s |
| Alternatives, as in `anyOf` | Resolved when the request is read, by the subset construction. JSON shows its brackets, so this works with a stack too | Following a set of stacks needs no table, but a schema could then choose the cost of each byte |
| Lengths and counts | Unrolled, at about 300 bytes a character. The costly formats are [counted in blocks](bugs/formats-forbid-everyday-urls-and-host-names.md) | A counter is smaller, but alternatives with different counts are then no longer deterministic |
| Masks in strings | Ready made for tokens of plain characters, by their length: 48 µs with Granite's vocabulary, and 29 under `maxLength` | Walking the whole trie takes 1,320 µs. A cache by state would miss at every token under `maxLength`, and needs memory for each stream |
| Costly patterns | A queue that gives masks a fifth of the lane, counted in steps so that the simulator repeats it | Other threads would need the stream's state to be shared |
| White space | A space, or a line break and up to 16 spaces | Compact JSON takes half the edges and fewer tokens, but see below. Unbounded space lets a model never finish |
| A forced call of a tool that is not strict | Any JSON object | Enforcing its schema would refuse tools that work with `auto`, or else silently enforce only some |
| `stop` with a grammar | Refused | It could end an answer with the reason `stop` and invalid JSON |
| A number with bounds | A fraction only within 15 digits | With 17, 0.99999999999999999 is below 1 as text, and equal to it once a client has read it |

A mask is a bitmap of ids, so it could be sent to whichever node computes logits.

## Strict tools with GLM

They were refused at first, and so was the Agents SDK, which sends `strict` by default. GLM writes each argument between tags. A string has
no quotes and no escapes, and any other value is JSON, so a value that holds the closing tag would end early.

| Option | |
|---|---|
| Make it quote its strings | Valid, but it is not what the model was taught, and a JSON string can hold the tag too |
| Forbid `<` | Costs no states, but no tool could be given code or HTML |
| Forbid `</arg_value>` | Loses the fewest values, for twelve times a string's states |
| **Forbid `</arg_`** | Six times the states, which matters only under `maxLength`. `</arg>` and `</argument>` can still be written |

The grammar and the reader take one saved list of the parameters that are strings, so they cannot disagree. That list had two flaws. It did not follow
`$ref`, which is how Pydantic writes an enum. And it took a `type` that names `null` at its word, though an `enum` beside it may exclude that.

## What went wrong

- `<tool_call>` inside a JSON answer's string would have been read as a call. The saved format now says that the text is JSON.
- A strict tool whose schema allows no value was refused only if nothing else could be answered. Otherwise it was silently never called. Each schema is now checked.
- The queue first took turns by work done, as fair queueing does. Twenty costly streams then shared one turn, and a cheap one
  got 168 masks of 1,000, since it waited for them all. Each now has a time at which it is due.
- Line breaks were first left out. Granite chose `{`, meaning to indent, and then had to go on with a token that it seldom
  sees there: it wrote the key `".sku"`.
- `email` first had labels of bounded length, and with `maxLength: 254` it was too large. Only `hostname` bounds them now.
- The failover test first used strings of any length. A random model did not end them within 1,000 tokens, so the test
  validated an answer that was cut. Its tokens did equal the reference's.

## Tried with real clients

With Granite 1B, unchanged: the Agents SDK 0.30.0, Pydantic AI 2.85.0 (both APIs) and langchain-openai 1.8.11 each completed a
tool loop and a structured answer. `tests/trained/real_frameworks.py` now runs all four while a coordinator dies.

## What other streams notice

`moehub bench --workload`, with the tiny model, 200 users and a 10 ms round trip, on three cores of a busy machine. A tenth of
the requests had a schema. Four runs of 6 s each, taken in turn:

| That tenth | Median p99 gap of all streams | Range |
|---|---|---|
| No schema | 20.0 ms | 19.3 to 22.3 |
| Objects with a string of up to 60 characters | 19.9 ms | 19.7 to 23.4 |
| The same with the costliest kind of pattern | 20.0 ms | 19.7 to 21.5 |

The Fernhollow run itself, on 32 cores of a Zen 3, in three pairs: p99 gaps of 12.5, 12.2 and 12.5 ms without `--traffic schemas`, and 13.0, 11.8 and 12.4 with it.

## Not done

- The gaps above have not been measured with a trained model's vocabulary.
- One mask is not divided. At 12 ns a step, the costliest would hold a lane for about 4 ms with 150,000 tokens.
