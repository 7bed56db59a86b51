# Several models, and changing one while serving

State: in use. The manual is [several models](../docs/operating/several-models.md) and [changing the model](../docs/operating/changing-the-model.md).

## The problem

Every link compared the model's fingerprint, and the API held one tokenizer. A new model or cut stopped every node, ended each unfinished stream with
`wrong_model`, and made saved ones unreadable if the vocabulary differed.

## Where a second model lives

| Option | Verdict |
|---|---|
| Two sets of workers in one group | Two memberships, proposers and budgets within eight hub lanes. Not built |
| Separate clusters behind a gateway that routes | Keys, limits and follow-ups would not span them. Not built |
| **One model for each group** | Chosen. The planner and the engine still see one model (`plan/pools.h`). The price is that new workers come with new coordinators, and that the old ones stay for `retention_s` |

## What changed from the first design

| First design | Now | Why |
|---|---|---|
| Roll every coordinator and gateway to list a model | They open it when they read the edit | It needs no weights. Replacing an immutable catalogue is a few lines, while a roll may wait an hour for each coordinator's answers. A reader holds its model, so one can be dropped too |
| The old group is `retired`, and aliases move by hand | Both groups are on `standby` in turn, and a name goes to the first model in service that has it | A new group must take no names or keys before it has loaded. Two versions of one checkpoint have one name, so names could not be unique |
| The old coordinators keep their key slots | A standby group has none | With `key_groups = 1`, every keyed stream would have been a guest for ever, and the old group could never go |
| Gossip need not compare models | `key_placement` includes the offers | Nodes with different names now link, and news of a group's keys can be trusted only while all place keys alike |

An edit of a serving group's `model` is not followed until a restart. Otherwise a change in place would take the old model away at the `push`, before any node has the new one.

## Idempotency keys

Since 0.14.0 [a key with another model's name gets 409](one-key-one-request.md). The digest and the epoch are still as follows.

A key's digest left `model` out, so one key would have joined another model's stream. Hashing the fingerprint would make a retry after a switch run twice. So the digest has
the name as it was sent. The epoch hashes the whole map of names: with the request's fingerprint, two models would have made every group's epoch mixed, and every search visit every group.

Marks from 0.8.0 to 0.10.0 lack the name, and endings and erasures do not say which model made them. A request looks for those only if it names no model or the lowest group's.
The first version used the top-level model, but `group remove` makes the new model the top level.

A run from a 0.10.0 store found one more case. A key had been used with both models, and then one took the other's name. The retry hashed to the other stream's id, and got that answer.
Hashing the name into ids would have changed released ids, or not covered requests that name none. Instead, an id whose mark has another digest no longer ends the search.

## Pauses

`fernhollow` on 3 coordinators and 4 workers in each group, 5 ms apart, on 16 cores of an AMD Zen 5. 24 users of OpenAI's Python client with no retries asked for 150 tokens
through a gateway, every other one with a key, while the manual's steps ran. Each row is one run of about 540 answers. None was refused, and each equalled one of the models' references.
The figures are the longest gap and the longest first token, in ms.

| Change | Killed at the switch | Before | Starting | Switching | Removing workers | Removing coordinators |
|---|---|---|---|---|---|---|
| Model | | 50, 112 | 50, 111 | 59, 155 | 84, 156 | 99, 210 |
| Cut | | 47, 111 | 62, 153 | 52, 134 | 55, 132 | 68, 123 |
| Model | An old coordinator, a new worker | 56, 100 | 71, 157 | 61, 162 | 78, 161 | 79, 155 |
| Cut | An old worker, a new coordinator | 55, 110 | 65, 150 | 58, 124 | 62, 155 | 122, 203 |

## What failed

- In two of the first four runs, a keyed request got 503 when the old coordinators stopped. A search keeps its list of groups, and gossip keeps a removed group's row for 5 s with no
  coordinators. A search now passes over such a row, and the manual waits until the edit has been read.
- One Prometheus registry for all models reordered the labels, which scripts match. Each model has a registry, and their families are merged.

## Left open

- Keys hash over the groups of all models, so with two models about half of the keyed streams are guests. Slots for each model would save that hop.
- Keys cannot be limited to a model, and usage is not divided by model.

## Closed groups in 0.14.0

| State | The group |
|---|---|
| Closed | Saves no new stream and takes no new guest. Its streams are resumed, retried and erased as before |
| Stopped, by `--lose-streams` | Also computes and shows none of its saved streams, so its usage is final. Once it has been removed, it opens only with empty folders, or after its streams and their keys have expired |

A coordinator begins a stream only if it has read a majority's ledgers in the last 8 s. So with one of them absent, the command waits 14 s before it trusts the others' counts.
