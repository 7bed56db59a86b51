# Limits that remain

0.12.0's manual had 26 limits that allowed a wrong result, a loss or a leak under the default settings. Each was either mended or kept for the reason here.

## Mended, or filed as bugs

| Limit | Entry |
|---|---|
| A snapshot undoes cancels and erasures | [Partly fixed](bugs/known-2-disk-put-back-unseen.md), with a proof for the rest |
| Removed coordinators return | [Partly fixed](bugs/removed-coordinators-return-as-intact-majority.md), likewise. [Lost headers](bugs/damaged-headers-hide-a-regrouping.md) hide nothing now |
| A keyed retry starts a second stream | [Fixed](bugs/claim-on-a-key-is-lost-or-refuses.md) |
| A restore believes incomplete logs | [Its bug](bugs/known-6-restore-undoes-erasure-and-cancel.md) |
| A reader gets erased text for 2 s | [Fixed](bugs/slow-reader-outlasts-an-erasure.md). Bytes in a socket cannot be called back |
| A revoked key works without a majority | [Fixed](bugs/revoked-admin-key-undoes-its-own-revocation.md) |
| Usage has unsaved tokens, or twins | [One bug](bugs/unsaved-tokens-are-charged.md) and [the other](bugs/twin-attempts-count-twice.md) |
| Restarts drop an acknowledged request | [Fixed](bugs/restart-forgets-a-pledge.md) |
| Failures that were seen once | [Hopping clocks](bugs/wrong-time-that-hops-loses-a-request.md), [a read after a 404](bugs/stream-is-read-after-404-for-its-expiry.md), [short usage](bugs/usage-reading-lacks-delivered-tokens.md), [silence](bugs/waits-add-up-to-silence.md), [200 workers](bugs/known-21-start-of-200-workers-hung.md) |
| A `DELETE` gives 409 though it erased | [Fixed](bugs/delete-gives-409-though-it-erased.md) |
| A `DELETE` misses 0.9.0's follow-ups | [Partly fixed](bugs/delete-misses-follow-ups-of-0-9-0.md), with a proof that also covers text that a client types again |
| A follow-up loses its `cache_salt` | [Fixed](bugs/follow-up-is-cached-without-its-salt.md) |
| Commands drop the cluster file's comments | [Fixed](bugs/commands-drop-the-cluster-files-comments.md) |
| An old model folder takes text for a control token | [Fixed](bugs/old-folder-takes-text-for-a-token-of-the-special-tokens-map.md) |

## Kept

| Limit | Why |
|---|---|
| A wrong token that one machine computes goes unnoticed | Only computing it again elsewhere would show it. Every token would then need two live copies of each part, so the loss of one worker would stop streams that the promises keep going |
| A miscomputed stream that also loses a disk can change | Of the two disks that held the delivered token one is left, beside one with the other token. Nothing shows which was delivered, and computing again may agree with either |
| A retry without a key can run twice | It is byte for byte a second request that someone meant |
| A restore lacks streams since the backup, and a group that is lost for good takes its usage | Every copy is gone |
| Erasing reaches no backup or free disk block | The server has no access to either. Encrypted disks and short-lived backups do that job |
| Erased text stays on a node that is stopped or has no free disk | It cannot write. A cached block that another kept stream contains is that stream's text too |
| Cache rows stay for the retention; usage and log lines outlast an erasure; records outlast a purge | The stream itself is kept as long as its rows. Counts and ids hold no text, and a restore needs them to keep the erasure. Removing a package must not destroy acknowledged streams |
| With no keys everyone is an admin; workers' metrics need no key | Such a coordinator listens only on loopback. A worker serves HTTP only if it is given an address, and shows no text there |
| Prompts reach any group with the model | That is how a stream survives its group's workers. All groups share the secret, so they are one domain of trust |
| A call is unchecked unless it is constrained; hidden parallel calls are charged | The client gets what the model wrote. Constraining it unasked would change the answer from the reference's |
| An answer cut by `max_tokens` need not fit its schema; unknown keywords are ignored | Its `finish_reason` says so, and closing it would make up text. JSON Schema has validators ignore such keywords too |
| A batch that stays stopped past the retention computes its open requests again | Their answers have expired, as promised. Its keys include the output's path so that a second run of the same input gets answers of its own |
| An import's activations saturate | Any fixed-point number has a largest value. The reference saturates alike, and the import warns from a quarter of it |
