# An outdated model folder refuses what it would get wrong

## The problem

Five bugs were fixed only for new imports, because a folder's rules are in its fingerprint and its saved streams must go on with the same bits. An older folder
went on giving wrong ids, and dropping weak tokens past 4,096 positions, with at most a warning in the log.

## Options

| Option | Cost |
|---|---|
| Refuse to start | It stops an upgrade, and strands saved streams |
| Use the newest rules for new requests | One fingerprint would stand for two answers to a text. It cannot mend attention, which workers compute |
| **Refuse the requests that would be wrong** | Chosen. Such a folder holds a second tokenizer and encodes each text twice |

## How

A text or chat is encoded by both sets of rules, and refused if the ids differ. That one comparison replaced a search for control tokens, and covers marks, named
tokens and whatever a later version changes. For attention, new requests simply get a context of 4,096, so the default `max_tokens`, truncation and
`max_model_len` follow with no code of their own. The check is in parsing, which saved streams never pass through again.

A lower default `max_tokens` would have changed keyed ids and seeds. So such a request is parsed a second time as 0.9.0 did, for its name alone. A chat with a date needs the same.

The setting `allow_outdated_model` is off because it brings the wrong answers back. Turn it on to bridge the time until a new import, if long requests matter more than that flaw.

## What it gives up

An assistant's turn was spared, so that a model that wrote such a token could be answered. But a user can talk a model into spelling one, so it is now refused too.
A keyed retry of a request that 0.9.0 took gets the 400, though its stream can still be read by its id. Version 1 kept no `special_tokens_map.json`, so a token that only that file
makes special cannot be known, and [every added token is refused in its place](bugs/old-folder-takes-text-for-a-token-of-the-special-tokens-map.md).
