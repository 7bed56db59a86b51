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
| Masks in a later release | They changed at 1, 38 and 2 of 109 steps from 0.2.0 to 0.2.4, 0.2.8 and 0.2.9, so each version ever pinned would have to stay linked | Defined by one paragraph of docs/using/schemas.md |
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

## The rules in 0.14.0

### Cost

A request's schemas together may make 786,432 edges. That is room for 2,000 required strings, 1,000 integers, 800
other numbers, 10,000 short values in an `enum`, or a total `maxLength` of 9,000 (1,300 in GLM's calls). Optional properties cost more: 100 fit in one
object, and 500 do not. So does a length beside a `pattern` or `format`: ten URIs of up to 2,083 characters fit, or three with `\.pdf$`.
Strings with the same rules count once if they have a `maxLength` over 255, or are a `hostname` or a bounded `uri` or `email`, unless two
options of some `anyOf` may both be strings, arrays or objects. A round `multipleOf`, such as 1,000 or 86,400, costs little. One with no
factor of 2 or 5 costs in proportion to its size: 999 takes about a quarter of the room.

Translating or refusing a schema takes up to about 1 s, and a usual one a few milliseconds at most. It has threads of its own, at
which keys take turns, so it holds up no stream and no short request without a schema.

| One mask, with Granite's 49,155 tokens on one core | Time |
|---|---|
| Between values | 4 µs |
| In a string, with or without a length | 30 to 50 µs |
| In a `pattern` that tells letters apart | Up to 2 ms |

Masks may take about a fifth of a hub lane's time, and streams with cheap ones go first. Past that share, streams with a
costly schema slow down, and others wait for at most one mask at a time.

### What is saved

A stream saves its grammar and not its schema. The
grammar is `Grammar` of `src/text/grammar/grammar.h` in the [wire encoding](../docs/internals/wire.md): an automaton whose edges each take an
interval of symbols.

| Symbol | Is |
|---|---|
| 0 to 255 | A byte of a token's text |
| 256 + i | The token `controls[i]`, whatever text it has. End tokens are among these |
| From 512 | An outcome: which alternatives the value between two brackets has matched |

An answer starts in state 0 with an empty stack. A step goes to its target. An opening edge also pushes the state that it
leaves. A closing edge's target is an outcome: it pops a state, and takes that state's step for the outcome. A token is
allowed if it has symbols and an edge takes each in turn. Every other token's logit becomes -2^28, after
[biases and penalties](../docs/using/sampling.md#the-arithmetic).

With a format beside tools, `fork` lists the `undecided` states, and the `calling` states that a step from them can reach. In an
undecided state, a token begins a call if it steps into a calling one. The first draw has no mask only if some allowed tokens
begin a call and others do not.
