# Admission and who drives a stream

## The problem

A coordinator that takes every request slows every stream. One that has only a cap lets the first key to fill it shut
out all others for as long as its answers last, which for 2,000 tokens at 25 a second is 80 s. And when a coordinator
dies, a third of all streams arrive at the other two at once and must not be turned away.

## What was chosen

- **Requests wait unsaved.** Saving and acknowledging first would make the queue a promise: nothing could be evicted
  from it, and a flood would fill three disks. The cost is that a queued client sees no status line yet. The wait is
  bounded by `queue_timeout_s`.
- **The next to start belongs to the owner that runs fewest, and the one refused to the owner that asks for most.**
  With one queue in arrival order a second key would wait behind the whole flood.
- **An owner below an equal share may go an eighth past the cap.** Fair ordering alone still makes it wait for one of
  the flood's answers to finish. Two alternatives were set aside without being built. Keeping an eighth in reserve
  wastes it whenever there is one key, which is the usual case in a benchmark or behind a gateway. Preempting a running
  stream breaks "accepted streams keep their pace". The price is that the true limit is 9/8 of `max_running_streams`.
- **Resumes and adoptions are counted but never asked.** They push the count over the cap, so new streams wait until
  it is back under. A retry with an `Idempotency-Key` is a resume if its stream exists, so a full coordinator looks it
  up first, at the cost of one round trip to its peers.
- **Cache room pushes back too.** While more than an eighth of the cap waits at the hubs for memory, new requests stay
  in the queue, where they can still be refused, instead of being acknowledged and then stalling.
- **The cap follows the measured rate.** It was first a fixed 2,048 a coordinator, since a target gap cannot suit every
  model. But the Fernhollow cluster makes about 50,000 tokens/s however many streams share them, so that cap would leave
  each 8 a second. A coordinator now runs its own rate divided by `kept_tokens_per_s`, and never fewer than
  `planned_streams`, which covers models that cannot reach that pace. Steering by the gap itself was not built: a burst
  is admitted before the gap can react.

`tests/unit/coordinator/admission_test.cc` pins the outcome. With a cap of 16 and a queue of 4, a key that sends 100
requests gets 16 started and 80 refused at once; a second key's first two start immediately and its third takes a
place in the queue from the flood. Two floods converge on 8 each.

## Who drives

Any coordinator may drive, and two at once only waste work, so this is about time alone.

The simplest rule, "the newest reader's coordinator drives", makes every onlooker move a stream. The opposite, "follow
until it stalls", costs a timeout at every handover and cannot tell a long prompt from a dead driver. So a follower
asks. The driver answers whether it still has a reader, and speaks up unasked when that reader leaves. A broken link
needs no question. No answer within 100 ms means a frozen driver.

Two details came from reading how runners free caches. An outranked hub runs on for a second, because its release
could otherwise reach a worker before the new driver's first step and turn a handover into a replay. And the 100 ms
double with each drive lost, because two coordinators that are cut off from each other but both reach the workers
would otherwise take the stream from each other for ever.

One run on real processes (`tiny`, 4 workers, 0.3 ms, 60 users, `moehub bench --fault 3:kill:c1`) had a longest pause
of 29 ms across the coordinator's death, with 19 resumes and no replay. The machine's load average was about 90.

## Memory for unfinished requests

One key could fill the 2 GiB with parked streams and stop everyone's admission until their deadlines. Streams cannot be
evicted, since each is acknowledged. A share of the cap divided by the number of keys does not work, because keys come
one after another: the first takes a half, the second a third and the third the rest. So a key may add a request only
while it holds less than is left. The price is that a lone key gets half of the cap.

## A long request among short ones

Waiting streams ask for cache room at random times, so short leases took each byte as it came free; in the test the long
one had not started after 3 s of short arrivals. A queue at the hub cannot fix that, since several hubs share a runner.
Each runner now keeps room for its oldest waiting stream, once that has waited a second. The order is the driver number,
which is the same on every runner; by time of arrival, two streams could each keep the room that the other lacks.
