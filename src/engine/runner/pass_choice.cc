#include "engine/runner/pass_choice.h"

#include <algorithm>

#include "base/divide_up.h"
#include "engine/tuning/model_tuning.h"
#include "engine/tuning/passes.h"

namespace moehub {
namespace {

// The lane goes first, since it is awake and twice as quick. Decoding takes a thread beside a busy one only
// if it is far behind, since prompts would wait. See journal/small-model-first-token.md.
std::optional<PassChoice> hand_over_backlog(const RunnerLoad& load) {
  const auto& [rows, passes, lane_has_pass] = load.decoding;
  const Micros least_us = passes + load.pieces.passes < load.threads ? kLeastBacklogUs : kFarBehindUs;
  if (lane_has_pass && (passes > load.threads || rows * load.row_us < least_us)) return {};
  return PassChoice{.decoding_rows = load.leading_rows, .on_lane = !lane_has_pass};
}

// Rows of different streams are independent, so each thread takes some through all layers and never waits.
// The lane takes only what it would finish before a thread woke.
std::optional<PassChoice> split_rows(const RunnerLoad& load) {
  const auto& [rows, passes, lane_has_pass] = load.decoding;
  const uint32_t worth_a_thread = kLeastPassUs / load.row_us + 1;
  if (passes >= load.threads + kQueuedPasses || (lane_has_pass && rows < worth_a_thread)) return {};
  const uint32_t free_threads = std::max(load.threads, passes + 1) - passes;
  const uint32_t parts = std::clamp(load.leading_rows / worth_a_thread, 1U, free_threads);
  return PassChoice{.decoding_rows = divide_up(load.leading_rows, parts),
                    .on_lane = passes == 0 && rows <= worth_a_thread / 4};
}

// One reading of the weights serves as many rows as have gathered.
std::optional<PassChoice> take_all_rows(const RunnerLoad& load, const Tuning& tuning) {
  const uint32_t remote_passes = tuning.runs_at_hubs ? kDecodingPassesAtAHub : kRemoteDecodingPasses;
  if (load.decoding.passes >= (tuning.remote_experts ? remote_passes : 1)) return {};
  // Those that wait would take their place, and from then on some group would always be waiting.
  if (load.streams_are_returning) return {};
  const bool prompts_ride = tuning.remote_experts && tuning.heavy;
  return PassChoice{.decoding_rows = tuning.heavy ? kMostHeavyRows : kMostRemoteRows,
                    .piece_rows = prompts_ride ? tuning.pass_prompt_rows : 0,
                    .takes_team = tuning.heavy};
}

std::optional<PassChoice> choose_decoding(const RunnerLoad& load, const Tuning& tuning) {
  if (load.decoding.ready_rows == 0) return {};
  if (tuning.heavy || tuning.remote_experts || load.threads == 0) return take_all_rows(load, tuning);
  return load.threads <= kMostThreadsForLaneToCompute ? hand_over_backlog(load) : split_rows(load);
}

uint32_t most_piece_passes(const RunnerLoad& load, const Tuning& tuning) {
  if (tuning.remote_experts) return kRemotePiecePasses;
  return (tuning.heavy ? std::max(1U, load.threads / 2) : load.threads) + 1;
}

bool lane_has_time_for_piece(const RunnerLoad& load, const Tuning& tuning) {
  return !tuning.heavy && !tuning.remote_experts && load.threads <= kMostThreadsForLaneToCompute &&
         !load.decoding.on_lane && !load.pieces.on_lane && load.piece_position < kVeryLongContext;
}

std::optional<PassChoice> choose_pieces(const RunnerLoad& load, const Tuning& tuning) {
  if (load.pieces.ready_rows == 0) return {};
  const uint32_t ahead = load.pieces.passes - load.outranked_passes;
  if (ahead < most_piece_passes(load, tuning)) {
    const bool is_long = load.piece_position >= kLongContext;
    // A helper that has other work, or must wait for a core, only holds the piece up.
    const bool threads_are_idle = load.decoding.passes + load.pieces.passes + 2 <= load.threads;
    // Threads that each take a piece never wait for each other, so a backlog of prompts goes faster that way.
    return PassChoice{.piece_rows = tuning.pass_prompt_rows,
                      .takes_team = tuning.heavy && (is_long || ahead == 0),
                      .welcomes_help = is_long && threads_are_idle};
  }
  // Only the first piece, since the next may be a long one.
  if (lane_has_time_for_piece(load, tuning)) return PassChoice{.piece_rows = 1, .on_lane = true};
  return {};
}

}  // namespace

std::optional<PassChoice> choose_pass(const RunnerLoad& load, const Tuning& tuning) {
  std::optional<PassChoice> choice = choose_decoding(load, tuning);
  if (!choice) choice = choose_pieces(load, tuning);
  if (!choice) return {};
  choice->on_lane |= load.threads == 0 || tuning.remote_experts;
  choice->takes_team |= tuning.remote_experts;
  return choice;
}

}  // namespace moehub
