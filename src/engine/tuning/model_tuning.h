#pragma once

// This folder has the numbers that trade one cost for another. No value of theirs changes an answer. Limits
// of formats, and bounds on one class's own memory, are beside their code.

#include <algorithm>
#include <cstdint>

#include "engine/tuning/costs.h"
#include "plan/cost_model.h"

namespace moehub {

// A decoding step may repeat this many positions, which is more than a mirror usually lacks.
constexpr uint32_t kMostRepeatedRows = 32;
// From here on a piece's attention is most of its work, and worth sharing with idle threads.
constexpr uint32_t kLongContext = 2048;
// From here on one layer of a piece takes long enough to be felt by whatever waits for it.
constexpr uint32_t kVeryLongContext = 8192;

// What follows from the model and its layout.
struct Tuning {
  Tuning(const ModelConfig& config, const Layout& layout)
      : heavy(is_heavy(config)),
        large_experts(has_large_experts(config)),
        gathers(large_experts || layout.in_step),
        is_paced(large_experts && layout.kind == LayoutKind::kSpans),
        remote_experts(!layout.shards.empty()),
        runs_at_hubs(layout.kind == LayoutKind::kPerLayer),
        has_crews(layout.in_step && !runs_at_hubs && layout.spans.size() == 1),
        pass_prompt_rows(prompt_rows_in_a_pass(config)),
        prompt_window(std::clamp<uint32_t>(layout.spans.size() + 2, 3, 8) * pass_prompt_rows),
        time_to_ask(std::max(time_to_read_a_layer(config) / 16, 5 * kMillisecond)) {
    const bool lanes_compute = remote_experts && (!layout.in_step || runs_at_hubs);
    if (lanes_compute) least_silence_us = time_to_read_a_layer(config);
    // A prompt that is moved may have to begin again, which costs far more than half a layer on one core.
    if (is_paced) least_silence_us = time_to_read_a_layer(config) / 2;
  }

  // The most positions in the piece of a prompt that starts at `position`. Pieces are aligned to their size.
  // A heavy model's late ones are short, since its decoding waits for a piece's layer to end.
  uint32_t piece_rows(uint32_t position) const {
    return heavy && !large_experts && position >= kVeryLongContext ? pass_prompt_rows / 2 : pass_prompt_rows;
  }
  // In step a round takes from only one piece of a prompt, so a short tail would need a round of its own. It
  // goes with the piece before, which the runner slices anyway.
  uint32_t longest_piece() const { return pass_prompt_rows + (has_crews ? pass_prompt_rows / 2 : 0); }
  // Of a prompt that has `left` positions to go.
  uint32_t next_piece(uint32_t position, uint32_t left) const {
    if (has_crews && left <= longest_piece()) return left;
    const uint32_t most = piece_rows(position);
    return std::min(most - position % most, left);
  }

  // Reading the weights takes most of a pass, so threads share each layer rather than the rows.
  bool heavy;
  bool large_experts;
  // A pass costs nearly the same whatever its size, so streams wait for each other and prompts ride along.
  bool gathers;
  // Runners measure their pace, and hubs share streams by it.
  bool is_paced;
  bool remote_experts;
  bool runs_at_hubs;
  bool has_crews;  // see protocol/crews.h
  uint32_t pass_prompt_rows;
  // A prompt's positions that may be on their way: enough to keep every span busy.
  uint32_t prompt_window;
  // The least Patience of workers in step. It is about half of what a hedge costs.
  Micros time_to_ask;
  // Where the lanes compute, they say nothing during a layer.
  Micros least_silence_us = 0;
};

}  // namespace moehub
