#include "engine/runner/pass_choice.h"

#include <algorithm>
#include <cstdlib>

namespace moehub {
namespace {

long knob(const char* name, long value) {
  const char* text = std::getenv(name);
  return text ? std::atol(text) : value;
}

// Waking a thread and being woken by it take about this long.
const Micros kHandOverUs = knob("K_HAND", 100);
// With every thread busy, fewer rows than this are not worth reading the weights for.
const uint32_t kLeastQueuedRows = knob("K_LEAST", 10);
// More would gain little, and hold up the batches behind.
const uint32_t kMostLightRows = knob("K_MOST", 64);
constexpr uint32_t kMostRemoteRows = 128;
// With remote experts, several passes hide each other's round trips; more would only make more messages.
constexpr uint32_t kRemoteDecodingPasses = 3;
constexpr uint32_t kRemotePiecePasses = 6;

constexpr uint32_t divide_up(uint32_t value, uint32_t parts) { return (value + parts - 1) / parts; }

// Rows of different streams are independent, so each thread takes some through all layers and never waits.
std::optional<PassChoice> split_rows(const RunnerLoad& load) {
  const auto& [rows, passes] = load.decoding;
  // Those beyond `threads` keep the threads from waiting for the lane.
  if (rows == 0 || passes >= 2 * load.threads) return {};
  const uint32_t worth_a_thread = kHandOverUs / load.row_us + 1;
  if (passes + load.pieces.passes == 0 && rows < worth_a_thread)
    return PassChoice{.decoding_rows = rows, .on_lane = true};
  const uint32_t least = passes < load.threads ? worth_a_thread : std::max(worth_a_thread, kLeastQueuedRows);
  const uint32_t parts = std::clamp(rows / least, 1U, load.threads);
  return PassChoice{.passes = parts, .decoding_rows = std::min(divide_up(rows, parts), kMostLightRows)};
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

uint32_t most_piece_passes(const RunnerLoad& load, const Tuning& tuning) {
  if (tuning.remote_experts) return kRemotePiecePasses;
  return tuning.heavy ? 2 : load.threads + 1;
}

}  // namespace

std::optional<PassChoice> choose_passes(const RunnerLoad& load, const Tuning& tuning) {
  const bool lane_computes = load.threads == 0 || tuning.remote_experts;
  std::optional<PassChoice> choice =
      tuning.heavy || lane_computes ? take_all_rows(load, tuning) : split_rows(load);
  if (!choice && load.pieces.ready_rows > 0 && load.pieces.passes < most_piece_passes(load, tuning))
    choice = PassChoice{.piece_rows = tuning.pass_prompt_rows};
  if (choice) choice->on_lane |= lane_computes;
  return choice;
}

}  // namespace moehub
