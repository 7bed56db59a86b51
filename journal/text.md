# A trained model's text, and its scores

## The chat template is interpreted

Debian has no C++ Jinja. The first plan was to write each family's format in C++ and to know its template by a hash. That fails for
Qwen3: its files could not be downloaded, so there was no hash, and its releases differ in how they treat `<think>`. Knowing a template by
phrases in it would accept some that we then get wrong. An interpreter for a part of Jinja, about 700 lines, either follows a template or names what it
lacks. Neither alternative was built.

Control tokens in the template's own strings are replaced at load by their ids between bytes that UTF-8 never has, so nothing that a user
sends can pass for one. The opposite, defusing them in users' text, would let `split` or a neighbouring string put one together again.

A template's output cannot be read back into turns, so a response saves its turns for `previous_response_id`.

[Its values were later replaced](jinja.md), for tools. [The date](bugs/template-date-depends-on-key.md) of a keyed chat is chosen by the vote between attempts.

## Oniguruma and utf8proc

A design study had matched Granite's pattern with ICU. Oniguruma is what `tokenizers` itself runs, so any `Split` pattern means the same,
and ICU would add 30 MB of data to the package. Debian's knows Unicode 14 where theirs knows 16 (ICU has 15), which changed the ids beside 9,392 letters and digits; a table now
shows those to the pattern as older ones. Three surprises:

- In Oniguruma 6.9.8 a retry limit of 0 is not "none": every match failed, and whole texts became one word. They still decoded correctly, so only the comparison showed it.
- utf8proc 2.8 drops U+11A7 after a Hangul syllable.
- It also sorts a run of accents by swapping neighbours, which is quadratic in a user's input, so we sort them ourselves.

## Checks

Against `transformers` 5.27.1 with `split_special_tokens=True`. "Like Qwen3" is Granite's vocabulary with NFC, Qwen's pattern, `<think>` as a plain added token and a
ChatML template that strips earlier reasoning, all written from memory.

| Texts that differ | Of | Granite | Like Qwen3 |
|---|---|---|---|
| Docs, code, licences and translated messages: 3.5 million tokens | 798 | 0 | 0 |
| Random strings of spaces, accents, jamo and tokens' names | 40,000 | 0 | 0 |
| Runs of up to 3 million spaces, letters or accents | 4 | 0 | 0 |
| Each code point beside `'s`, a digit and a line break | 1,112,064 | 0 | 0 |
| Random chats, some with documents or without thinking | 5,000 | 0 | 0 |

With `ignore_merges`, Granite's vocabulary less a seventh of its merges, and gpt-oss's pattern or one like GLM's, none of 3,326 texts differed from `tokenizers` 0.23.3. They had every
code point between capitals, small letters and digits. gpt-oss's pattern tells cases and marks apart, so the table of newer letters now keeps those kinds.

Encoding makes about 2 million tokens a second on one core.

## Sampling drops tokens as it bisects

The old sampler packed a logit and an id into 32 bits, which a trained model overflows, and read the whole vocabulary at each step of its bisection. The new one packs
the survivors to the front after each step that raises the bound. Microseconds a token, the range of three alternating runs on a busy AMD EPYC with AVX-512; logits
are Gaussian, with 30 likely tokens in the larger vocabularies:

| Vocabulary | `top_p` 0.95, old | new | With `top_k` 20, old | new | Greedy, old | new |
|---|---|---|---|---|---|---|
| 4,096 | 2.6 to 3.9 | 1.4 to 1.5 | 3.0 to 4.1 | 1.0 | 0.24 to 0.38 | 0.28 |
| 49,155 | 26 to 37 | 5.1 to 5.5 | 27 to 38 | 5.0 to 5.4 | 2.5 to 3.9 | 2.7 to 2.8 |
| 152,000 | overflowed | 22 to 29 | | 15 to 27 | | 8 to 11 |

Penalties keep no state, so a new driver needs only the saved tokens. That costs 30 us a token at a context of 3,000. Logprobs cost 2.3 ns for each
token of the vocabulary. They have weights of their own: the sampler's end at 2^-22, which over 152,000 tokens can leave out 3% of the mass.

## Scores are saved as tokens

A replay on any coordinator must give the same scores, also when no worker is up, so they cannot be computed again. A second list in each record would have
touched saving, repair, the log and the store's format. As extra words in the one list they are saved, compared and repaired unchanged, and only the hub, the reader and
the usage count know of them. The cost is a message entry for each word, and a limit on how many tokens a request can score.
