#include "engine/runner/pass_choice.h"

#include <algorithm>

namespace moehub {
namespace {

// A shorter pass is not worth waking a thread for, and reading the weights into its cache.
constexpr Micros kLeastPassUs = 400;
// With more, the lane has enough to do in keeping them busy.
constexpr uint32_t kMostThreadsForLaneToCompute = 2;
// These wait at the executor, so that its threads need not wait for the lane.
constexpr uint32_t kQueuedPasses = 2;
constexpr uint32_t kMostRemoteRows = 128;
// With remote experts, several passes hide each other's round trips; more would only make more messages.
constexpr uint32_t kRemoteDecodingPasses = 3;
constexpr uint32_t kRemotePiecePasses = 6;

constexpr uint32_t divide_up(uint32_t value, uint32_t parts) { return (value + parts - 1) / parts; }

// Rows of different streams are independent, so each thread takes some through all layers and never waits.
// The lane goes first, since it is awake and has the rows in its cache.
std::optional<PassChoice> split_rows(const RunnerLoad& load) {
  const auto& [rows, passes, lane_has_pass] = load.decoding;
  if (rows == 0) return {};
  const uint32_t worth_a_thread = kLeastPassUs / load.row_us + 1;
  const bool few_threads = load.threads <= kMostThreadsForLaneToCompute;
  const bool on_lane = !lane_has_pass && (few_threads || (passes == 0 && rows <= worth_a_thread / 4));
  // The last of a few threads is kept for prompts, unless decoding is far behind.
  const uint32_t extra_passes = few_threads ? rows >= 3 * worth_a_thread : kQueuedPasses;
  const bool lane_will_do = lane_has_pass && rows < worth_a_thread;
  if (!on_lane && (lane_will_do || passes >= load.threads + extra_passes)) return {};
  const uint32_t free_threads = std::max(load.threads, passes + 1) - passes;
  const uint32_t parts = std::clamp(load.leading_rows / worth_a_thread, 1U, free_threads);
  return PassChoice{.decoding_rows = divide_up(load.leading_rows, parts), .on_lane = on_lane};
}

// One reading of the weights serves as many rows as have gathered.
std::optional<PassChoice> take_all_rows(const RunnerLoad& load, const Tuning& tuning) {
  if (load.decoding.ready_rows == 0 ||
      load.decoding.passes >= (tuning.remote_experts ? kRemoteDecodingPasses : 1))
    return {};
  const bool prompts_ride = tuning.remote_experts && tuning.heavy;
  return PassChoice{.decoding_rows = tuning.heavy ? kMostHeavyRows : kMostRemoteRows,
                    .piece_rows = prompts_ride ? tuning.pass_prompt_rows : 0};
}

bool lane_has_time_for_piece(const RunnerLoad& load) {
  static const uint32_t most = K("K_LANE", 8192);
  return load.piece_position < most && load.threads <= kMostThreadsForLaneToCompute && load.pieces.ready_rows > 0 &&
         !load.decoding.on_lane && !load.pieces.on_lane;
}

uint32_t most_piece_passes(const RunnerLoad& load, const Tuning& tuning) {
  if (tuning.remote_experts) return kRemotePiecePasses;
  return (tuning.heavy ? std::max(1U, load.threads / 2) : load.threads) + 1;
}

}  // namespace

std::optional<PassChoice> choose_pass(const RunnerLoad& load, const Tuning& tuning) {
  const bool lane_computes = load.threads == 0 || tuning.remote_experts;
  std::optional<PassChoice> choice =
      tuning.heavy || lane_computes ? take_all_rows(load, tuning) : split_rows(load);
  if (!choice && load.pieces.ready_rows > 0 && load.pieces.passes < most_piece_passes(load, tuning))
    choice = PassChoice{.piece_rows = tuning.pass_prompt_rows};
  if (!choice && !tuning.heavy && !lane_computes && lane_has_time_for_piece(load))
    choice = PassChoice{.piece_rows = 1, .on_lane = true};
  if (!choice) return {};
  choice->on_lane |= lane_computes;
  // Threads that each take a piece never wait for each other, so a backlog of prompts goes faster that way.
  const bool is_extra_piece = choice->decoding_rows == 0 && load.pieces.passes > 0;
  choice->takes_team = tuning.remote_experts || (tuning.heavy && !is_extra_piece);
  return choice;
}

}  // namespace moehub
