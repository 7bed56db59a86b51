# Bad links, hiccups and wide teams in step

## The problem

In step every layer waits for every worker. With seven one-core workers, one whose links lost 1% made everybody's median gap 3.8 times as long, and one with 1.8 ms more round trip 2.0 times. Neither was marked slow:
[the steady delay](measured-delay.md) ignores tails on purpose, and had a fixed margin of 2 ms. A layer of 128 streams took 2,180 messages at 32 workers and 11,718 at 64. A port with too small an MTU passed every check.

Figures are single runs on eight cores of a Zen 5 whose other cores were busy. The healthy gap varied from 76 to 175 ms between runs. Link faults come from a relay that delays writes.

## Who measures a bad link

| Option | Verdict |
|---|---|
| Each hub keeps a mean of its probes | Not built. At 40 samples a second it sees one loss a second, and not on the links that matter |
| Each runner times its calls | Not built. A lossy runner would blame every server, and a server that is left out gives no samples |
| **Each worker pools the stamps of all the writes that it receives** | Chosen. That is thousands of samples a second for no message, and a bad worker's figure is N − 1 times its peers' |
| Hubs and runners each judge those figures | Built first. In a wide team every runner would have to probe every worker, and one that had been idle would use the bad worker for a second |
| **The coordinators judge, and the roster tells** | Chosen. `status` then gives the verdict that is in force |

A sample counts as a stall by how far it exceeds the least of the four before it and of the four after, so a step in the delay is none. Three stalls are forgiven, and overlapping ones count once.

| Wrong guess | What happened | Cure |
|---|---|---|
| The last write's stamp shows a resend | Questions that followed the lost write hid it: a toll of 0.45 ms for a true 2.4 | A read counts by its oldest write |
| A loss shows in both directions | One on the way out shows only while the worker writes, so it came back every few seconds | Probation, from 8 s |
| Jitter on all links gives all the same toll | The spokesman's was a quarter higher | The margin grows by half of the median worker's stalls |
| All workers forget a common loss together | One with few writes was slower, and was blamed | A toll that falls by a fifth begins a new suspicion |
| A worker that is left out still measures its links | In a wide team it wrote to nobody, so its outward delays stayed old and it never came back. Running the tests with a spokesman in every team found that | There every worker answers each plan with an empty message. If only those that were left out did, an idle one was blamed for an old delay |

| `bench/bad_peers.py`, from 5 s after the fault | Median gap before | Median now | p99 now | Longest pause |
|---|---|---|---|---|
| 1% lost | 3.8 | 0.86 | 1.14 | 4.0 |
| 1.8 ms longer | 2.0 | 0.84 | 1.16 | 3.8 |
| Large packets are dropped | Not run | 0.77 | 2.38 | 9.8 |

These are multiples of the healthy median. The first column is from another script, and covers the whole fault. The ratios are under 1 because the relay, which shares a core, already slows that worker. Earlier runs gave 1.0.

## Wide teams

| Source of messages | Cure |
|---|---|
| Every runner promised each tick to every server | Over 20 runners, a spokesman makes one promise for all. That adds a hop |
| Every runner probed every server eight times a second | There, replies are the samples |
| Patience stopped at 16 times its least, so slow layers brought a question for each call | It follows the layer up to 1 s. The longest hold is unchanged |
| Each runner that gave up on a server told all the others | It tells the spokesman, and nobody if it had the news itself |
| Hubs checked every runner each 40 ms | At most once in two layers |

Fewer runners would also have met the count, but would put all attention on them. The changes were made together, so none has a figure of its own.

| 128 streams, four layers | Messages a layer before | Tokens/s before | Messages now | Tokens/s now | Simulated, sound and starved |
|---|---|---|---|---|---|
| 32 workers | 2,180 | 1,474 | 875 | 1,508 | 772, 834 |
| 64 | 11,718 | 436 | 1,489 | 848 | 1,167, 1,497 |
| 128 | Not run | Not run | 2,717 | 362 | 1,461, 2,142 |

The first two columns are from another script, which on this code gave 1,854 and 1,190 tokens/s. The answers to plans came later, and add one message for each worker. With 128 workers on eight cores, the first 12 s of load go to 8,128 handshakes, in which this host's OpenSSL uses a slow curve. Streams then pause for up to 8 s.

## Large packets

A probe of each link's largest packet would have needed a new state of a node. Instead a hello is as large as a jumbo frame, so such a link never opens, and all that is true of a node that is down follows.
A port that changes later is found by the ballast within 11 s. A drain in that time can still be called safe.

## Hiccups: no gain

When every worker stops for 20 ms in 1% of its layers, the aims were a median of 1.6 and a p99 of 3.5. Real runs gave 1.7 and 3.2 at a healthy gap of 92 ms, and 2.5 and 6.1 at 78 ms: quicker layers mean more stops a second.

| Simulated, three seeds | Median | p99 |
|---|---|---|
| As it is: ask after 5 ms, give up after 10 | 1.64 to 1.78 | 3.0 to 3.3 |
| Give up after 7.5 ms | 1.67 to 1.79 | 2.6 to 3.1 |
| Wait every stop out | 1.80 to 1.85 | 2.9 to 3.7 |
| Lean on a server as soon as it answers | 1.78 to 1.82 | 3.0 to 3.1 |
| Hubs wait longer | No change | No change |

The team gains a few layers on a runner that has stopped, and gives them back while that runner's streams catch up. Not waiting would cost those streams a round. Real runs of such variants differed by less than the machine did.

## Placing streams

`RouteTable` still has its several mechanisms. With one worker at half speed, two pairs of runs gave median gaps of 135 and 99 ms with `even_runners`, and 98 and 126 without. That shows no gain, but its other purpose, uneven contexts, was not run, so it stays.
