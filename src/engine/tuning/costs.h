#pragma once

// What work costs, where the engine has no measurement of its own.

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "model/span_cache.h"

namespace moehub {

// A sample counts as at most so many times the usual, so that one freeze does not pass for slowness.
constexpr Micros kMostBelievedRise = 2;

// Reading an expert takes as long as computing so many rows with it. Paces are compared between machines, so
// they use the first. CostMeter begins with the second, and learns its processor's own.
constexpr double kVisitsWorthARead = 30;
constexpr double kFirstVisitsWorthARead = 20;
// The same for a layer's dense weights, when a round is planned.
constexpr double kDenseRowsWorthARead = 16;
// A measured time for one row counts the reading as so many rows, and thus depends little on a batch's size.
constexpr uint32_t kRowsChargedForARead = 8;
// A light model's weights stay in the processor's cache, and all else that a pass costs comes to about this.
constexpr double kRowsWorthALightPass = 2;
// A layer's dense part takes as long as reading so many experts.
constexpr double kDensePartInReads = 4;

// A runner's time for a row with its shared expert, over that for its attention and projections alone.
constexpr double kDenseOverAttention = 2;
// Its work for a row but for attention, over that for the projections alone.
constexpr double kOtherWorkOverProjections = 2.5;
// One row's attention makes multiply-adds at about this part of a batch's rate.
constexpr double kLoneAttentionRate = 0.4;
// For one row's experts and messages in a layer, which all runners in step wait for.
constexpr double kTeamRowUs = 10;

// A row's multiply-adds in attention, over those of its projections. Every layer waits for both.
inline double attention_at(const ModelConfig& model, uint32_t position) {
  // The last layer of a period attends to everything.
  const LayerShape layer(model, model.full_attention_period - 1);
  return layer.multiply_adds(position) / model.full_attention_period /
         (layer.weights() + 1.0 * model.hidden * model.experts);
}
// A decoding row's time for both, over that of one without a context.
inline double dense_work_at(const ModelConfig& model, uint32_t position) {
  return 1 + attention_at(model, position) / kLoneAttentionRate;
}

// One core's time to read all the experts of a layer.
inline Micros time_to_read_a_layer(const ModelConfig& model) {
  constexpr Micros kOneCoreBytesPerMicro = 10'000;
  return model.expert_weights() * model.experts / kOneCoreBytesPerMicro;
}

}  // namespace moehub
