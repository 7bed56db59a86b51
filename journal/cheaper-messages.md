# What a message costs, and what is left to save

## The problem

TCP, copies and the cipher were put at a quarter of a two-core worker's time on `scale`. All figures here are from 32 virtual cores of an Intel Xeon with AVX-512, whose host was busy:
one program's rate on `scale` moved between 4,200 and 6,000 tokens/s within a minute. So small gains are measured in profiles and with `link_bench`.

## The floor

In each layer and micro-batch a worker must call 14 others and answer them. That is 28 writes and 28 reads. With one micro-batch and [compact replies](compact-replies.md) it made 33 of each,
for 51 messages, so promises and plans already ride in the calls' writes. The other five writes are for hubs, mirrors and the head. No read finds an empty socket.

| A message of 10 KB, both ends | Microseconds | Its floor |
|---|---|---|
| `send`, which on loopback also does the receiver's TCP | 6.4 | One call. The kernel's profile is flat, and its largest entry is the copy |
| `recvmsg` | 2.2 | One call |
| The cipher, now | 2.3 | The library's rate |
| OpenSSL's records | 1.8 | One record |
| Five copies in the process | 1.0 | One, to encode |

## The cipher

After the kernel it was the largest part. Debian 12's OpenSSL 3.0 has no code for AVX-512's AES instructions, and the kernel had no TLS module.
[An earlier trial](wide-links.md#options-for-the-cipher) found Intel's multi-buffer library 4.5 times as fast, and declined it because it seemed to need a record layer of our own.
It does not: OpenSSL can be given a provider of one cipher, and then keeps its handshake, keys, nonces and records. Ours passes each record to the library and compares the tag.
It refuses any calls but those of a TLS 1.3 record, and lives in a library context that only links use.

| `link_bench --peers 14`: median round in us, three turns | 300 bytes | 4 KB | 15 KB | 60 KB |
|---|---|---|---|---|
| OpenSSL 3.0 | 142, 146, 146 | 157, 194, 216 | 405, 411, 442 | 1,218, 1,273, 1,280 |
| **With the provider** | 132, 135, 140 | 161, 165, 174 | 270, 290, 298 | 838, 849, 874 |
| OpenSSL 3.6 by itself | 133, 138, 139 | 144, 157, 163 | 264, 275, 286 | 827, 835, 889 |

A newer OpenSSL is as quick, so with one the provider is not used. It can go when Debian 12 does. Its price is a library of 12 MB in the package, which the system's updates do not reach. Processors with only AVX2 gain nothing.

On `scale` with 12 layers, four pairs gave 1.07, 0.99, 1.30 and 0.99 times the rate, which says little. One pair of the Fernhollow run in `per-layer` gave 0.98.

| Share of the workers' time on `scale`, idle time included | The two system calls | Cipher | Records | Copies in TLS | The kernels |
|---|---|---|---|---|---|
| With compact replies | 4.0% | 3.4% | 0.6% | 1.0% | 41% |
| With the provider too, and the new round | 3.8% | 1.8% | 0.9% | 0.9% | 39% |

Of the 1.8%, the library has 1.05 and OpenSSL's way to it the rest. `moehub trace` gave 6.7% of a round for sending and receiving while nothing was computed, and 5.9% on `wire`.

## What gained nothing

These variants took turns of under a second in one running cluster. Rates are over the mean of their table.

| `wire`, 12 layers, two micro-batches; 15 turns, standard error 0.017 | Rate |
|---|---|
| As it is | 1.00 |
| [Eight links or more are shared among threads](cheaper-messages.short-writes.patch), however short their messages | 1.00 |
| Links are never shared | 1.01 |
| Threads poll for 10 ms before they sleep, instead of 2 | 0.98 |

Sharing short writes was the best hope. In `link_bench` it took a round of 14 short messages from 143 us to 99 on two threads, and to 70 on four. But a worker's other thread is usually computing,
and at the real width the messages are long enough to be shared already.

| The Fernhollow run; 12 turns, standard error 0.02 to 0.05 | Rate |
|---|---|
| As it is | 1.01 |
| Links are shared from 16 KB, instead of 64; never | 1.03; 1.00 |
| A lane looks at its links every 0.8 ms, instead of 0.2 | 1.00 |
| Mirrors' rows leave at 16 KB, instead of 56 | 0.97 |
| Pollers pause 30 times as long | 0.98 |
| A backlog of 0.3 ms goes to a thread, instead of 1; that, and to a busy one at 1 ms instead of 5 | 1.01; 0.99 |

Before the new cipher, links were 13% of a worker's lane in that run, and mirrors about 5%. In `per-layer` links were 16% of a hub, and 48 round trips take 14.4 of the gap's 23 ms.
So no change to the links can bring either layout's p99 gap to 0.7 of 0.13.1's.
With the parity checks and the new round's other changes, the default layout made 48,000, 51,000 and 50,800 tokens/s, with p99 gaps of 12.4, 10.2 and 10.0 ms.
Two runs of 0.13.1 between them made 52,600 and 53,500, with 10.4 and 10.1 ms. The profiles differ most in attention.

These were judged by the profile and not built:

- **Fewer copies.** The guess was that copies were 8% of a worker. Two thirds of that time was in the products' own scratch. The links' copies and clearing are about 1.5%, and OpenSSL needs a third of that.
- **Reno instead of BBR.** BBR's own code is 1% of the two system calls.
- **io_uring.** It saves only the entries to the kernel, and the calls spend nearly all of their time in TCP.
- **Fewer clock and epoll calls.** They are a sixth of the samples, but only because idle threads poll.

## The injected delay

It costs a heap entry for each message, which is under 0.2% of a lane. It flatters a little, and always has: a lane reads and decrypts a message while it is held, and a real link could begin that only afterwards.
That hides about 4 us of a message of 10 KB, though not the work. It was left so that releases stay comparable.
