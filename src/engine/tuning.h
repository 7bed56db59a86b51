#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "model/span_cache.h"
#include "plan/cost_model.h"

namespace moehub {

// A decoding step may repeat this many positions, which is more than a mirror usually lacks.
constexpr uint32_t kMostRepeatedRows = 32;

// From here on a piece's attention is most of its work, and worth sharing with idle threads.
constexpr uint32_t kLongContext = 2048;
// From here on one layer of a piece takes long enough to be felt by whatever waits for it.
constexpr uint32_t kVeryLongContext = 8192;

// A pass through a heavy model takes all the decoding rows that are waiting, up to this.
constexpr uint32_t kMostHeavyRows = 256;

// Of runners that share a prompt. Each sends every other a message in each layer.
constexpr uint32_t kLargestCrew = 16;

// A row's multiply-adds in attention, over those of its projections. Every layer waits for both.
inline double attention_at(const ModelConfig& model, uint32_t position) {
  // The last layer of a period attends to everything.
  const LayerShape layer(model, model.full_attention_period - 1);
  return layer.multiply_adds(position) / model.full_attention_period /
         (layer.weights() + 1.0 * model.hidden * model.experts);
}

// A decoding row's time for both, over that of one without a context.
inline double dense_work_at(const ModelConfig& model, uint32_t position) {
  // One row's attention makes multiply-adds at about this part of a batch's rate.
  constexpr double kAttentionRate = 0.4;
  return 1 + attention_at(model, position) / kAttentionRate;
}

// Runners then measure their pace, and hubs share streams by it.
inline bool is_paced(const ModelConfig& config, const Layout& layout) {
  return has_large_experts(config) && layout.kind == LayoutKind::kSpans;
}

// The engine's sizes that depend on the model.
struct Tuning {
  Tuning(const ModelConfig& config, const Layout& layout)
      : heavy(is_heavy(config)),
        large_experts(has_large_experts(config)),
        gathers(large_experts || layout.in_step),
        remote_experts(!layout.shards.empty()),
        runs_at_hubs(layout.kind == LayoutKind::kPerLayer),
        has_crews(layout.in_step && !runs_at_hubs && layout.spans.size() == 1),
        pass_prompt_rows(prompt_rows_in_a_pass(config)),
        prompt_window(std::clamp<uint32_t>(layout.spans.size() + 2, 3, 8) * pass_prompt_rows) {
    constexpr int64_t kOneCoreBytesPerMicro = 10'000;
    const bool lanes_compute = remote_experts && (!layout.in_step || runs_at_hubs);
    if (lanes_compute) least_silence_us = config.expert_weights() * config.experts / kOneCoreBytesPerMicro;
    // A prompt that is moved may have to begin again, which costs far more than half a layer on one core.
    if (is_paced(config, layout))
      least_silence_us = config.expert_weights() * config.experts / kOneCoreBytesPerMicro / 2;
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
  bool remote_experts;
  bool runs_at_hubs;
  bool has_crews;  // see protocol/crews.h
  uint32_t pass_prompt_rows;
  // A prompt's positions that may be on their way: enough to keep every span busy.
  uint32_t prompt_window;
  // Where the lanes compute, they say nothing during a layer.
  Micros least_silence_us = 0;
};

}  // namespace moehub
