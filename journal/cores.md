# More tokens from the same 32 cores

*Partly superseded in 0.7.0: lanes keep their cores, but an [executor](../docs/internals/architecture.md#a-tokens-path) has replaced the side thread.*

## The problem

The Fernhollow run made 6.2 times the peer's tokens, and 10 were wanted. A token cost 505 us of CPU: 283 on the workers'
lanes, 84 on their side threads, 105 on the coordinators and 19 in the load generator. A quarter of the cores were idle.
The kernels ran about 1.5 times slower in the cluster than alone, which had been put down to shared memory bandwidth.

Figures are total tokens/s from single runs of 3 to 12 s on 32 virtual AMD EPYC cores with AVX-512. The host's other
tenants moved one build between 47,000 and 82,000 within an hour, so only neighbouring runs are compared, and
differences under 10% mean little.

## What a core's cache is worth

A test program read random 6 KB blocks, an expert's size, on 30 threads. From 8 MB a thread, which is one span's
weights, each read 31 GB/s. From 64 MB each read 7. The guest sees one last-level cache, but its cores are spread over
many of the host's. So the guest's scheduler thinks that moving a thread is free, and each move leaves the weights behind.

| Threads | Two runs each | Neighbouring runs, unpinned |
|---|---|---|
| Each worker on two cores of its own, coordinators anywhere | 43,700 and 39,500 | 42,800 and 45,100 |
| Each lane on one core, all other threads anywhere | 40,600 (one run) | |
| Each lane on one core, all other threads on the remaining 17 | 56,500 and 55,300 | |
| The same, and each side thread on one of those 17 | 59,800 and 54,900 | |

The guess was that pinning would be enough. It gained nothing until the other threads were also kept off the lanes'
cores. On separate machines a lane has that anyway, so this makes the local cluster more like a real one; it does not make
a real one faster.

Pinned side threads were kept at first. In overload the API lanes then got half a core each, and saving took 13 ms
instead of 3. Lowering the side threads' priority fixed that and starved the streams that they were running. They now
have the lower priority and may move: the p99 gap in overload was 38 ms, against 42 pinned and 43 with a milder priority.

Isolation had a bad side. Decoding got faster than the side threads could read prompts, and in two runs first tokens took
5 to 35 s while every other figure looked better. A lane now takes pieces that have waited 4 ms. Taking them whenever two
were queued gave the best first tokens (p99 199 ms) and cost 15% of the rate.

## What else was built

| Change | Result | Kept |
|---|---|---|
| A mirror keeps single rows in a line and places 16 at a time, where each touched six cold lines a layer | About 1.5% of all CPU, by the profile | yes |
| Mirror rows come from the batch, not gathered again from the cache | 2% of a lane | yes |
| The hub samples all waiting rows with one reading of the head | Too small to see in the rate | yes |
| Cache rows fetched as non-temporal | 2.5% in the kernel benchmark on 28 cores; on one core it had shown nothing | yes |
| Caches in huge pages | 5% to 10% of a decoding row in the kernel benchmark | [later](cache-memory.md) |
| Mirror rows and standbys' steps wait up to 1.5 ms to share a write (5afa01f) | System time fell by half a core, but 49,300, 52,100 and 46,600 against 54,200, 54,900 and 54,900 | no |
| A worker's two threads as a pipeline, each with half of its layers (64730af) | 45,400 to 50,100 in seven settings, against 53,800 | no |
| Routes that keep to one replica in every span (109c4dc) | 74,100 and 74,700 against 77,400 and 78,300; 59,800 if streams may not move | no |
| Seven spans on two replicas; one hub lane and one API lane; pieces of 64 rows; passes of 12 or 32 rows | Within the noise | no |

The pipeline was the best idea on paper. In the test program, with cache rows streaming past, 4 MB of weights were read
3.5 times faster than 8 MB. In the cluster its arithmetic fell only from 243 to 218 us a token, and every token then had to
pass a thread that shares its core with the coordinators. Why waiting mirror rows lost was not found.

## Overload

Admission kept each stream's mean pace at 30 tokens/s, but in overload the p99 gap is 1.7 to 1.9 times the median: the
slowest worker collects the queue. Moving streams sooner (at 8/7 of the other runner's cost instead of 5/4, and four times
as often) gave 41 ms against 44 to 46. A longer smoothing reserve did nothing. The pace is now 43, which puts the p99 at
about 40 ms and no lower, so that 1,600 streams still fit.

`--traffic overload` had measured something else. Every user's first request has four times the usual prompt for each token of
answer, and with three times too many users the cluster saw nothing but first requests for minutes: 54,600 tokens/s, where
steady visitors got 79,000. The excess users now begin with ordinary requests.

Three more pairs gave 95%, 89% and 87% of the peak, and p99 gaps of 43, 43 and 39 ms. Every refusal said `Retry-After: 1`, so
a run had 40,000 of them, each read and tokenized, and the limit followed each good quarter of a second up, letting in dozens of
prompts at once. `Retry-After` is now the time that the queue has waited, which left 5,000 refusals, and the limit rises four times
more slowly than it falls. The two were not measured apart. Five pairs then gave 101%, 95%, 126%, 85% and 88%, with p99 gaps of 30 to 38 ms.
In the last three, streams had 48 to 60 tokens/s where 43 are kept, so the limit had probably not finished rising. A run of 45 s bore that out:
it began at 74,000 tokens/s, passed the peak run's 83,000 after 6 s and then stayed near 88,000.

## What is left

At that point three runs against the peer gave 11.5, 8.6 and 8.8 times; [huge pages](cache-memory.md) came next. Lanes are 95% busy, 60% of it in kernels that wait for memory. The rest is spread thinly over sockets, encryption and
bookkeeping, with no function above 3%.
