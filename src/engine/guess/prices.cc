#include "engine/guess/prices.h"

#include <algorithm>
#include <cmath>

#include "model/layer_shape.h"
#include "plan/stage_costs.h"
#include "protocol/permits.h"

namespace moehub {
namespace {

// A light model's weights stay in the processor's cache, and all else that a pass costs comes to about this.
constexpr double kRowsWorthALightPass = 2;

// What one worker does for a pass, in a core's microseconds. Only ratios matter.
class PassWork {
 public:
  // The rows are dealt out among a `team`, which reads each expert once.
  PassWork(const ModelConfig& model, const Settings& settings, uint32_t context, double team)
      : model_(model), team_(team) {
    double dense_weights = head_weights(model);
    double multiply_adds = 0;
    for (uint32_t layer = 0; layer < model.layers; ++layer) {
      const LayerShape attention(model, layer);
      dense_weights += attention.weights() + 3.0 * model.hidden * model.shared_width_in(layer);
      multiply_adds += attention.multiply_adds(context);
    }
    const double routed_layers = model.layers - model.dense_layers;
    multiply_adds += dense_weights + routed_layers * model.experts_per_token * model.expert_weights();
    row_us_ = multiply_adds / settings.core_multiply_adds_per_us;
    fixed_us_ = is_heavy(model) ? dense_weights / settings.core_bytes_per_us : kRowsWorthALightPass * row_us_;
    expert_us_ = is_heavy(model) ? routed_layers * expert_read_bytes(model) / settings.core_bytes_per_us : 0;
  }

  double operator()(double rows) const {
    // With few rows, every layer still waits for somebody to read one expert, and to compute one row.
    return fixed_us_ + expert_us_ * std::max(1.0, experts_reached(model_, rows) / team_) +
           row_us_ * (1 + (rows - 1) / team_);
  }

 private:
  const ModelConfig& model_;
  double team_;
  double fixed_us_ = 0;
  double expert_us_ = 0;
  double row_us_ = 0;
};

}  // namespace

GuessPrices guess_prices(const ModelConfig& model, const Layout& layout, const Settings& settings,
                         const GroupPace& pace) {
  const double runners = std::max(pace.runners, 1U);
  const double team = layout.in_step ? std::max(1.0, runners / layout.spans.size()) : 1;
  const double streams = std::max(1.0, pace.streams * team / runners);
  const PassWork work(model, settings, pace.context, team);

  // Further rows take no further round trips. Whatever else a step waits for is somebody's arithmetic.
  const double trips = runners_draw(layout) && layout.shards.empty()
                           ? 0
                           : round_trips_per_token(layout, model) + head_round_trips(layout);
  constexpr double kLeastComputingShare = 0.05;
  const double computing =
      pace.step_us == 0 ? 1 : std::max(kLeastComputingShare, 1 - trips * pace.round_trip_us / pace.step_us);
  GuessPrices prices;
  for (uint32_t count = 1; count <= kMostGuessedTokens; ++count) {
    const double price = std::pow(1 + computing * (work(streams + count) / work(streams) - 1), streams);
    if (price >= count + 1) break;
    prices.push_back(static_cast<float>(price));
  }
  return prices;
}

}  // namespace moehub
