#include "engine/guess/prices.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/tuning/costs.h"
#include "engine/tuning/draws.h"
#include "model/layer_shape.h"
#include "plan/stage_costs.h"
#include "protocol/permits.h"

namespace moehub {
namespace {

constexpr double kPlainStepsAveraged = 16;

}  // namespace

void GuessPricer::weigh_a_pass(uint32_t context) {
  double dense_weights = head_weights(model_);
  double multiply_adds = 0;
  for (uint32_t layer = 0; layer < model_.layers; ++layer) {
    const LayerShape attention(model_, layer);
    dense_weights += attention.weights() + 3.0 * model_.hidden * model_.shared_width_in(layer);
    multiply_adds += attention.multiply_adds(context);
  }
  const double routed_layers = model_.layers - model_.dense_layers;
  multiply_adds += dense_weights + routed_layers * model_.experts_per_token * model_.expert_weights();
  row_us_ = multiply_adds / settings_.core_multiply_adds_per_us;
  const bool reads = is_heavy(model_);
  fixed_us_ = reads ? dense_weights / settings_.core_bytes_per_us : kRowsWorthALightPass * row_us_;
  expert_us_ = reads ? routed_layers * expert_read_bytes(model_) / settings_.core_bytes_per_us : 0;
}

// With few rows, every layer still waits for somebody to read one expert, and to compute one row.
double GuessPricer::work(double rows) const {
  return fixed_us_ + expert_us_ * std::max(1.0, experts_reached(model_, rows) / team_) +
         row_us_ * (1 + (rows - 1) / team_);
}

void GuessPricer::note_batch(uint32_t guessed_rows, Micros took) {
  if (streams_ == 0) return;
  const double work = guessed_rows == 0 ? 0 : added_work(guessed_rows);
  const double as_if_plain = took / (1 + slope_ * work);
  if (plain_step_us_ == 0) plain_step_us_ = std::max(as_if_plain, 1.0);
  work_work_ += work * work;
  work_time_ += work * std::min(took / plain_step_us_ - 1, std::max(kMostBelievedRise * work, 1.0));
  plain_step_us_ += (std::clamp(as_if_plain, 1.0, kMostBelievedRise * plain_step_us_) - plain_step_us_) /
                    kPlainStepsAveraged;
}

// Further rows take no further round trips. Whatever else a step waits for is somebody's arithmetic.
double GuessPricer::fit_slope(Micros round_trip_us) const {
  const bool stays_put = runners_draw(layout_) && layout_.shards.empty();
  const double wire_us = stays_put ? 0 : round_trips_per_token(layout_, model_) * round_trip_us;
  const double forecast = plain_step_us_ == 0 ? 1 : std::max(0.0, 1 - wire_us / plain_step_us_);
  return std::max(kLeastSlope,
                  (work_time_ + kWeightOfForecast * forecast) / (work_work_ + kWeightOfForecast));
}

GuessPrices GuessPricer::prices(const GroupLoad& load) {
  const double runners = std::max(load.runners, 1U);
  team_ = layout_.in_step ? std::max(1.0, runners / layout_.spans.size()) : 1;
  const double streams_before = std::exchange(streams_, std::max(1.0, load.streams * team_ / runners));
  weigh_a_pass(load.context);
  // What held for a lone stream says little about a crowd.
  const double kept =
      kSlopeMemory * std::pow(std::min(streams_before, streams_) / std::max(streams_before, streams_), 2);
  work_work_ *= kept;
  work_time_ *= kept;

  slope_ = fit_slope(load.round_trip_us);
  GuessPrices prices;
  for (uint32_t count = 1; count <= kMostGuessedTokens; ++count) {
    const double price = std::pow(1 + slope_ * added_work(count), kWeightOfLostTime * streams_);
    if (price >= count + 1) break;
    prices.push_back(static_cast<float>(price));
  }
  return prices;
}

}  // namespace moehub
