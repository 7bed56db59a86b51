# Limits and failures at the HTTP edge

Figures are single runs of the `tiny` model on a busy 32-core machine, unless they say otherwise. Options without a
figure were reasoned about, not built.

## Memory for bodies

Beast allocates whatever size a request announces, and 0.6.0 had no bound across connections.

| Clients | 0.6.0 | With one bound of 128 MiB |
|---|---|---|
| 3,000 that announce 2 MB and send a byte | 5,731 MiB more address space | None |
| 1,000 that send 1.9 MB of it | 1,835 MiB more resident | 107 MiB |

Charging the announced size would refuse sooner, but 64 stalled heads could then shut out every long prompt at no cost.
So bytes are charged as they arrive, and the last quarter is kept for bodies of up to 64 KiB.

## Descriptors

The connection limit is what the descriptor limit leaves beside the store and links. A refusal needs a descriptor too, so
there are 64 for that, and a silent client keeps one for only 50 ms while others wait. With a limit of 1,024 and 1,200 idle
connections, `/health` gave its 503 in 1.3 s; 1,200 users of `moehub bench` got 12,381 answers and no failure.

## A frozen coordinator behind HAProxy

A short `timeout server` would cut unstreamed answers, which are silent for minutes. `on-marked-down shutdown-sessions`
cuts a frozen coordinator's clients off after 4.4 s (three runs). Alone it would also cut those of one that drains or waits
for a majority, since `/health` is 503 then. HAProxy treats only 404 as "send nothing new", hence `/health?unready=404`.
HAProxy's `verifyhost` takes a name, so every certificate from `moehub init` holds one fixed name beside the addresses.
It comes from an authority, not self-signed, so that moving a coordinator does not change what clients trust.

## A client that closes its sending half

It looks just like one that has left, whose stream should park. Only sending tells them apart, so the server sends a
comment or `100 Continue` after 250 ms and waits for a reset.

## Doubled background streams

After `outcome_unknown` the SDK posts again, and the first stream ran on unread. Cancelling the first would break clients
that ask for it by id, as documented. Forbidding the retry alone turns a 3.6 s outage into an error. So the API lane asks
again under the same id, up to three times, and only then refuses, with `X-Should-Retry: false`. A connection that breaks
before the acknowledgement can still double a stream; only an `Idempotency-Key` prevents that.

## Several choices

A record with several token lists would touch the store, the hub and every checker. Instead each choice is an ordinary
stream, and their events are parsed and relabelled on the way out, which only such requests pay for. I first passed chunks
on as they came, and the Python SDK's chat helper crashed: it needs each choice's first chunk in index order.
