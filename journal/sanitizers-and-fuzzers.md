# Sanitizers and fuzzers

0.14.0 has a new round, a thread schedule without a leader, guessing, audits, latent attention, weights from peers and new parsers. Only the schedule's unit tests had seen a sanitizer.
The runs below gave **no sanitizer's report and no fuzzer's finding**. They cover about a quarter of the 1,015 cluster tests under ASan and a tenth under TSan, with the tests of the new mechanisms first.

All ran on 32 vCPUs of an AMD Zen 5 with AVX-512, which other work kept at a load of 60 to 370. The sanitizers wrote to files of their own, so a report could not be mistaken for a test that ran out of time.

## What ran

| Code | Check | Result |
|---|---|---|
| ddc8869f | TSan, 105 cluster tests | 102 passed, one is an expected failure, and two were too slow |
| 186e14bc | ASan and UBSan, 246 cluster tests | 241 passed, four are expected failures, and one found a bug |
| 186e14bc | 12 fuzzers, 7 minutes each at the lowest priority | 4.8 million inputs: from 11,667 for schemas to 1.4 million for a link's hello |
| 2f63db8c | TSan, unit tests: 49 of the kernels' threads, 21 of layers on several threads, 14 of supply | All passed |
| 2f63db8c | TSan, ten cluster tests of the engine | Nine passed, and one was too slow |
| d71c880d | ASan and UBSan, the 14 unit tests of supply | All passed |
| d71c880d | ASan and UBSan, 29 cluster tests of the new mechanisms | All passed |
| ea2b4e7e | TSan, five cluster tests of supply, audits and drawing | All passed |
| ea2b4e7e | 12 fuzzers, likewise, from the first run's inputs | 980,000 inputs. The one of schemas was so starved that it tried no new input |

ea2b4e7e is the final code. Its engine, kernels, model, supply, links and API are those of 2f63db8c and d71c880d. Its last fixes of erasure, clocks, driving and `deploy` have had only those five tests under TSan, and none under ASan.

Not run: most of the cluster tests, those that need another release, and the engine's unit tests. AMX was not run. TSan does not see into RocksDB or the plain kernels, and ASan checks only the heap in the vector kernels.

## The tests that failed

| Test | Cause | Outcome |
|---|---|---|
| Three changes of model, under ASan | [A keyed request waited for a group that had not started](bugs/keyed-request-waits-for-a-group-that-has-not-started.md). Quick starts had hidden it | The program is mended |
| `preflight` on every host, under TSan | A worker times its cores first, which takes 18 s instead of 1 s, and four of them outlasted the coordinators' wait of 30 s | Two tests now pass `--wait`. They were run again only without a sanitizer |
| `moehub chaos` in `per-layer`, under TSan | [Its visitors came faster than it could serve them](bugs/untraced-failures-under-sanitizers.md) | Unchanged |
| A split head with a frozen worker, under TSan at a load of 370 | No stream finished in 100 s, and one ended after its first token, which was right. The test does not show the error; `stalled` is inferred | Unchanged. It had passed at a load of 70 |

## Gaps that were closed

- **No cluster test gave a worker over two threads.** `test_thread_teams.py` gives it four, with narrow, 4-bit and latent models, while workers freeze and stop. All six cases passed under both sanitizers.
- **`Erase` was missing from the list of every message,** because an enum comes before its kind. So it was neither fuzzed nor compared with the last release's shape. Its fields have not changed since 0.13.1.
- **Three parsers had no fuzzer:** chats and responses with their tools, a checkpoint's `config.json`, and an audit's sample. The older fuzzers gained XML grammars, custom tools' input, a latent model and a peer's description of a model.

The round's and supply's messages are fuzzed only as far as their decoding. Their senders hold the cluster's secret. An audit's sample is also computed, since it may come from a machine that miscomputes.

A suspicion proved wrong: that instruction sets might disagree on a sample with impossible values, and so convict a sound worker. Of about 3,600 such samples, none differed between the portable kernels, AVX2, AVX-512 and AMX's code in plain loops.

## Unit tests with one fixed seed

Any change to the engine draws such a test anew, so its other seeds show how likely it is to fail later.

| Test | Other seeds |
|---|---|
| `StreamsLeaveASlowWorker…` | 21 of 143 failed, and [10 of 166 after a fix](bugs/slow-links-of-a-runner-are-found-one-by-one.md) |
| `BadLinksInStep.ThatLoseOnlyOneWay…` | None of 60 failed. The slowdown was 0.87 to 1.15 against a limit of 1.3, and the test's second seed has 1.15. Losses on the way out took up to 8 s to convict. It is unchanged |
