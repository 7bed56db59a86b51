# Counting usage, and a status that can be believed

## Where to count a key's tokens

This is how it was up to 0.9.0; [usage now follows from the records](exact-usage.md).

Nobody could tell who had used how much. Three places could count; they were weighed by reading, not built.

| Place | Gets wrong |
|---|---|
| The HTTP reader, where the `vllm:` metrics are | A background stream has no reader, and a replay or an idempotent retry has two |
| Every replica, as a record ends | Exact while nothing fails, but repair and catch-up bring old endings again, and sums over coordinators would triple |
| **The driver** | Only the tokens in flight when the driver changes |

The driver counts a request when it is the stream's first, and tokens as they are saved. It tells an API lane every 128 tokens, since
only those know the keys' names. The counts are in a plain file outside the replicated store: a rolling restart must not zero
them, but they are not worth a vote. Any user's key can read `/metrics`, so other keys' rows need a role. `monitor` exists so that
Prometheus need not hold an admin's key.

## Outliers

A design study saw six of 15 workers called slow on healthy, busy machines. Each figure was compared with the lower median alone, so any
spread of over 2.5 times named up to half of the nodes, and "hubs avoid it" was compared with nothing. Now a figure must also be twice the upper
quartile. The price is that a fault shared by over a quarter of the workers names nobody. It shows in a token's time instead. The rule was checked
against a made-up spread of that shape and on one machine, not on the machines of the study.

Judging a link by its quickest echo, to leave out waits for a busy node, was a wrong guess. A worker frozen nine tenths of the time answered one roll call
in nine promptly, and hubs had moved its work away, so nothing named it: its median echo was 13 ms against 2.2. The median is back. On an overloaded host it
still named one healthy worker in two looks of ten, for 2 ms beside gaps of 30, so a delay must now also be a tenth of the gap.

## A token's time

It was a mean since the start. Sums that fade, as the other recent figures are, were rejected: the mean is weighted by steps, and a
throttled span makes few, so the old fast steps would outweigh them for many seconds. It is the difference of totals 5 s apart. The
runners' accounts are capped by the hub's time for the whole step, so the parts cannot exceed the gap. In two single runs on an overloaded 32-core host, the parts
made 70.0 and 57.4 ms where clients' mean gaps were 69.9 and 57.1.

## Saved answers after a change of model

Finished streams stayed readable under any model, but they are token ids, and were worded by the new tokenizer. That was harmless while
every model had the synthetic one. Refusing them all would break the promised hour of retention for a mere change of weights, and
putting the tokenizer's digest into the request would change stored records and idempotent ids. So each coordinator notes which
fingerprints it has run with which tokenizer, and refuses the rest.
