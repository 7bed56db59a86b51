#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

// The cluster file's [settings] table: name, default, least, most. One line here adds a setting; describe it
// in docs/reference/configuration.md too. A DURATION is written in seconds, under its name plus "_s".
// clang-format off
#define MOEHUB_SETTINGS(COUNT, DURATION)                                                               \
  /* Threads of each coordinator. 0 hub lanes leaves the number to the planner. */                     \
  COUNT(hub_lanes, 0, 0, 8)                                                                            \
  COUNT(api_lanes, 2, 1, 6)                                                                            \
  /* Admission, for each coordinator. */                                                               \
  COUNT(max_running_streams, 2048, 1, 1'000'000)                                                       \
  COUNT(kept_tokens_per_s, 32, 0, 1'000'000)                                                           \
  COUNT(max_queued_streams, 512, 0, 1'000'000)                                                         \
  COUNT(max_queued_flex, 8192, 0, 1'000'000)                                                           \
  DURATION(queue_timeout, 10, 0.1, 3600)                                                               \
  COUNT(min_free_disk_mib, 256, 0, 1'000'000'000)                                                      \
  /* Commits that the token log holds; a start reads them all. */                                      \
  COUNT(token_log_commits, 4096, 4, 1'000'000)                                                         \
  /* Memory for the requests of unfinished streams; one key may hold half. */ \
  COUNT(max_unfinished_mib, 2048, 1, 1'000'000) \
  /* HTTP, for each coordinator. */                                                                    \
  COUNT(max_body_kib, 2048, 1, 65'536)                                                                 \
  COUNT(max_connections, 16'384, 1, 1'000'000)                                                         \
  /* Memory for the requests and answers of open readers; one key may hold half. */                    \
  COUNT(max_readers_mib, 1024, 1, 1'000'000)                                                           \
  DURATION(request_timeout, 30, 0.1, 3600)                                                             \
  DURATION(smoothing, 0.12, 0, 10)                                                                     \
  DURATION(keep_alive, 10, 0.05, 3600)                                                                 \
  /* 1 lets an outdated model folder answer what it gets wrong, as it used to. Off, since those */     \
  /* answers are wrong. Turn it on until the model is imported again: journal/outdated-folders.md. */  \
  COUNT(allow_outdated_model, 0, 0, 1)                                                                 \
  /* A stream's life. */                                                                               \
  DURATION(stall_timeout, 30, 0.1, 86'400)                                                             \
  DURATION(reader_grace, 5, 0, 86'400)                                                                 \
  DURATION(deadline, 3600, 0.1, 604'800)                                                               \
  DURATION(retention, 3600, 0.1, 31'536'000)                                                           \
  DURATION(unstored_retention, 60, 0.1, 31'536'000)                                                    \
  /* Membership. */                                                                                    \
  DURATION(silence_timeout, 1, 0.5, 600)                                                               \
  DURATION(restore_after, 5, 0, 86'400)                                                                \
  DURATION(max_clock_skew, 30, 0.1, 86'400)                                                            \
  /* 1 takes a restarted coordinator's disk for a possible older copy, so that a snapshot which is */  \
  /* put back undoes no cancel or erasure. Off, since a restart with a peer away then needs an */      \
  /* operator. Turn it on where disks are snapshotted: journal/bugs/known-2-disk-put-back-unseen.md. */\
  COUNT(distrust_restarts, 0, 0, 1)                                                                    \
  DURATION(drain_time, 3600, 0, 3600)                                                                  \
  DURATION(move_time, 10, 0, 3600)                                                                     \
  DURATION(rebalance_interval, 30, 1, 86'400)                                                          \
  /* How many of the lowest-numbered groups share the Idempotency-Keys. */                             \
  COUNT(key_groups, 1, 1, 65'536)                                                                      \
  /* Copies of each attention cache in workers' memory, and the room for checkpoints on each one's disk. */ \
  COUNT(cache_copies, 3, 2, 3)                                                                         \
  COUNT(checkpoint_disk_mib, 8192, 0, 1'000'000'000)                                                   \
  /* The most of a worker's cache memory that prefixes take. */                                        \
  COUNT(prefix_memory_mib, 1'000'000'000, 0, 1'000'000'000)                                            \
  /* What the planner provides for, in each group. */                                                  \
  COUNT(min_copies, 2, 1, 8)                                                                           \
  COUNT(planned_streams, 400, 1, 1'000'000)                                                            \
  COUNT(planned_context, 3000, 1, 1'000'000)                                                           \
  /* What `moehub preflight` measures. A core's rates are for speed = 100, with every thread at work. */ \
  COUNT(core_bytes_per_us, 10'000, 1, 10'000'000)                                                      \
  COUNT(core_multiply_adds_per_us, 300'000, 1, 100'000'000)                                            \
  COUNT(network_spread_us, 0, 0, 1'000'000)                                                            \
  COUNT(network_round_trip_us, 80, 0, 1'000'000)                                                       \
  COUNT(network_mbit_s, 25'000, 1, 10'000'000)
// clang-format on

namespace moehub {

// The most that drain_time can be, and time to exit. `moehub drain` and the units in deploy/ wait this long.
constexpr uint32_t kLongestStopSeconds = 3630;

enum class Speculation : uint8_t { kAuto, kOff };

struct Settings {
#define MOEHUB_COUNT_FIELD(name, value, least, most) uint32_t name = (value);
#define MOEHUB_DURATION_FIELD(name, value, least, most) Micros name = static_cast<Micros>((value) * kSecond);
  MOEHUB_SETTINGS(MOEHUB_COUNT_FIELD, MOEHUB_DURATION_FIELD)
#undef MOEHUB_COUNT_FIELD
#undef MOEHUB_DURATION_FIELD
  Speculation speculation = Speculation::kAuto;

  // A worker's streams go on elsewhere, so it need not wait for them to end.
  Micros worker_drain_time() const { return std::min(drain_time, move_time); }
  bool operator==(const Settings&) const = default;
};

}  // namespace moehub
