# One `Idempotency-Key`, one request

## The problem

Up to 0.13.1 a key with another body was another request. A retry was therefore recognised only by two hashes of its body: the id, which is of the parsed request, and a digest of what was sent.
The model and the release change the first, and `cache_salt` or a spelt-out default changes the second. A retry that changed both ran again and was charged again, even after an erasure.
Testers found it with [lists](bugs/keyed-list-with-another-salt-runs-twice.md), [schemas](bugs/salted-retry-with-a-schema-runs-twice-after-an-upgrade.md) and [racing attempts](bugs/attempts-with-two-salts-get-two-streams.md). Each fix taught one hash to ignore one more thing.

The cause is the default. When the server could not tell a retry from a new request, it ran the request.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Take the salt out of the digest | A retry with an unchanged salt would run twice between releases. Spelt-out defaults would remain |
| Make the id a hash of the key alone | Every id and seed would change, so the upgrade could not roll. Two bodies would also race to fill one record |
| Search by the key's hash, and save the unsalted digest in the presentation | A lane would have to open the stream to learn that it is another's. An erasure has no presentation, and the simulator's keyed users parse none |
| **Search and claim by the key's hash, and keep the unsalted digest in the key mark** | Chosen. Each keyed stream or erasure has two more numbers, and one more entry in an index |

A retry joins a stream that has its id or either digest. A request that finds only the key's hash gets 409, as with Stripe and in the IETF's draft. So doubt now costs a clear error, and never a second answer.
No search gains a round trip or a commit. A request that claims its key and then saves nothing sends one more search to each group that it asked, and does not wait for it.

## What else had to change

- **Claims are withdrawn.** Two bodies are now rivals, so a corrected body would wait 28 s after a 429. A trip notes where it has claimed, and withdraws unless a save may rest on that. This replaced two special cases, for a draining coordinator and for a body that joins in another group.
- **A withdrawal could be undone.** A search repeats its question every 40 ms, so it could claim again after its own withdrawal. The withdrawal now turns that search into one that only looks.
- **Strays lapse without a change of groups.** An attempt that only an absent member holds could return beside another body's stream. It is now denied once its key has been sent under another id.
  Denying every old stray would be simpler. But a denial needs a majority that lacks the record, so a plain retry would get 503 while another member is away.
- **A found attempt is only read** if the search also met a rival or another stream. To submit it again could revive a stray. This was found by reading.
- **An attempt's row cannot grow.** 0.13.1 decodes its value whole, in the flat encoding. The key's hash is mixed into the row's id instead, where 0.13.1 keeps it unread.

## Checks

`moehub_sim --changing-groups` gives each attempt its own salt, spelling, body and model, and one client in eight hangs up. A key must have one stream, no body may be shown another's, and a true retry never gets 409.

| Without | Seeds that failed |
|---|---|
| The 409 | 12 of 12 |
| Claims by the key's hash | 11 of 19 |
| The unsalted digest | 10 of 35 |

The first version failed 2 of 1,000 seeds. A retry under another model found its own lapsed attempt, set that aside, and then counted it as another request's stream. The result was a wrong 409, and no second stream. Once that was mended, none of 1,500 failed.

## What stays

0.13.1 stores neither new number, and drops both from the copies that it saves. So a stream from before the end of the upgrade is found as it was, by its id or digest, and may keep no other body out.
Nothing that was stored tells its key from any other, so the only safer rule would refuse every new key for a stream's life.

A request without a key is byte for byte a second request, so its retry runs again. Where a `background` stream may be running, the error tells SDKs not to retry. `StreamingTest.TellsAnSdkNotToRepeatABackgroundChatWhoseStreamGoesOn` asserts that.
