# Links for a large worker, and lanes that poll

## The problem

At the real size a worker must move 0.9 to 1.4 GB/s each way, in two exchanges of each 0.83 ms layer. One lane did all of it, and
`link_bench --peers 14 --bytes 80000` gave a round of 1.8 ms, or 0.62 GB/s. With small messages the cost is another: a round trip took
61 us, of which waking two threads was most.

A profile with messages of 40 KB, on a Zen 5:

| Part | Share |
|---|---|
| AES-GCM in OpenSSL 3.0 | 44% |
| The kernel | 32% |
| `OPENSSL_cleanse` | 8%, and 5% even with messages of 1 KB |
| All eight copies together | 7.5% |

The guess had been that the copies were the trouble. They are in the core's own cache and cost little. They matter only because three of
them were the lane's alone, so that no other thread could take them.

## Options for the cipher

| AES-128-GCM, us on one core of a Zen 5 | 1 KB | 64 KB |
|---|---|---|
| OpenSSL 3.0 | 0.36 | 12.7 |
| libgcrypt 1.10 | 0.29 | 12.0 |
| Intel's multi-buffer library 1.3, AVX2 | 0.20 | 12.4 |
| The same with AVX-512 | 0.06 | 2.8 |

The last is 4.5 times as fast, and was declined. It needs a record layer of our own behind the TLS handshake, gains nothing with only AVX2,
and Debian's build has no code for processors without AES-NI. At the real size the cipher takes about 0.6 of a worker's 32 cores, once it is shared.

## What was built

All figures are three runs on 16 cores of a machine that was also building. So the medians are usable and the tails are not.

| Median round trip, us | 14 peers, 1 KB | 14 peers, 80 KB | 1 peer, 2 MB |
|---|---|---|---|
| Before | 304 to 356 | 1,756 to 1,833 | 12,120 to 16,332 |
| One thread | 309 to 325 | 1,503 to 1,608 | 3,348 to 3,606 |
| The same with Reno instead of BBR (not kept) | 325 to 343 | 1,639 to 1,926 | 2,854 to 3,154 |
| Seven threads | 334 to 347 | 681 to 876 | 3,354 to 3,580 |

- **One thread.** Messages are encoded straight into the peer's queue and decrypted straight into the buffer from which actors read them.
  OpenSSL's buffer is wiped with the others, every 10 s, and not after each record. Buffers over 1 MiB were freed after every message, and
  faulting them in again was two thirds of the time at 2 MB. A large write now leaves in pieces, so the peer decrypts meanwhile. These four were not timed apart.
- **Several threads.** A turn's reads, or its writes, are tasks of the worker's own pool, one for each link. Threads of their own for the links
  were not built: they would need queues in both directions, and cores that the arithmetic already has.

With two rounds under way, the hub moved 0.68 to 0.90 GB/s each way on one thread, 1.73 to 2.06 on four and 1.84 to 2.28 on eight, while its
14 peers shared the same 16 cores. One link still has one thread, which matters only to a group of two or three workers.

## Polling

Polling takes a round trip with 0.3 ms injected from 374 to 398 us down to 310. The Fernhollow run on 32 threads of a Zen 3, in tokens/s; the host took much time in the
first two runs, so only the third is clean:

| Lanes that poll | `per-layer` | `spans` |
|---|---|---|
| None | 1,429; 7,628; 7,997 | 25,797; 21,902; 40,206 |
| Workers' | 12,690; 6,622; 12,917 | 27,844; 22,382; 43,000 |
| **Those and hubs'** | 16,365; 10,483; 16,707 | 34,257; 34,509; 43,584 |
| Those and coordinators' control lanes | 15,401; 8,682; 15,335 | 32,600; 34,264; 42,890 |

The first figure of each run came straight after the machine's start and is doubtful, so polling's gain in `per-layer` is probably less than twofold. With six workers on a Zen 5 it was 1.10 and 1.21.
In `spans` the clean run's median first token was 14% later.

A lane polls only after 16 waits in a row that polling would have covered. Polling for 2 ms after every message would have had heartbeats keep an idle cluster busy.
