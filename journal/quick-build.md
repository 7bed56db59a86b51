# A quick build

## The problem

A clean `make` of 0.9.0 took 103 s on 32 cores of an AMD EPYC (Zen 5), and `kernels/vector/portable.cc` alone took 99 s of that (133 to 199 s on other
machines). It also took 2,330 s of processor time, which is what a small machine waits for: spdlog and fmt were compiled into nearly every file.

## The portable kernels

Each line is one compilation, with other builds running beside it.

| `portable.cc` | Seconds |
|---|---|
| As it was: `-O3`, forced inlining, unrolled | 99 |
| Without forced inlining | over 70, when it was stopped |
| The same at `-O2` | 67 |
| Without forced inlining or unrolling | 25 |
| The same at `-O2` | 10 |

The guess was that forced inlining was the cost. It was the `unroll` pragma: each of these vector operations is itself a loop over lanes, so the unrolled bodies are huge.
Only that pragma was taken out. `-O2` was not chosen, since GCC 12 vectorises those loops over lanes only at `-O3`.

The fear was that the rolled kernels would be slower. Microseconds a token on one thread, by `MOEHUB_ISA=portable kernel_bench --streams 32 --context 500`, three runs of each in turn on a busy machine:

| | Unrolled | Rolled |
|---|---|---|
| `fernhollow`, decoding 32 rows | 923 to 964 | 656 to 774 |
| `fernhollow`, a prompt's 128 rows | 797 to 838 | 650 to 703 |
| A layer of `full`, decoding | 10,489 to 12,280 | 10,021 to 11,120 |
| A layer of `full`, a prompt | 9,735 to 11,094 | 9,615 to 10,389 |

## spdlog and fmt

Both now come from Debian's shared libraries, which the package copies like its others. Two files had relied on headers that spdlog's sources include, and Debian's build lacks
`stderr_logger_mt` for the non-blocking factory, so the log is made by `create_async_nb`.

## Result

With both changes and an empty compiler cache, `make` took 53 s, and 1,330 s of user time against 2,150. Each is one run. By itself the first change can have saved at most 75 s of processor time, so the rest is the second's.

Precompiled headers were not tried: clang-tidy reads the same compile commands, and cannot read GCC's.

## Quicker checks

`.ci/run` took 33 minutes on 32 cores. These were measured on a virtual Xeon, mostly beside other work.

| Change | Before | After |
|---|---|---|
| Each unit test program runs in eight shards | `streams_test` alone took 300 s | All of them take 98 s on 20 cores |
| Three cluster tests for four cores, with work stealing | One for four cores | 1,700 tests take about 6 minutes with 18 or 28 at once. One of them takes 200 s, and starts first |
| The upgrade tests run side by side, and the last release is built once | Two releases were built in every run | 29 tests take 5 minutes on five cores |
| ccache has a base folder, and the version is compiled into one file | Each clone compiled everything, which takes 121 minutes of processor time | A second tree builds `moehub` in 7 s |

The base folder alone gained nothing: ccache judges the specs file by its date, so every checkout missed. It now judges it by content.

A file takes 10 s to compile, and no one cause explains that. For three typical files, `-O0` saved 12 to 35%, `-O1` 16 to 25%, and a precompiled header of the libraries 0 to 11%.
The rest is the project's own headers and their templates. clang-tidy parses them all again, and is now the longest step.

## clang-tidy 22

Version 19 matched its checks against every declaration in the system's headers, and then hid what it found there. Version 22 skips those, and Debian 12 has it too.

| Processor seconds on a Xeon, one run | 19 | 22 |
|---|---|---|
| `src/engine/hub/hub.cc` | 28.0 | 7.2 |
| `tests/unit/engine/crews_test.cc` | 20.7 | 7.3 |
| `src/api/http/browser_guard.cc` | 5.4 | 1.8 |

Every check that ran before still runs, with 15 new ones. Six other new ones are off, since they refuse what the project does on purpose, such as seeding a test's random numbers.
