#include "plan/stage_costs.h"

#include <algorithm>
#include <cmath>

#include "model/hidden.h"
#include "model/weights.h"

namespace moehub {
namespace {

// Routing is uneven, so a batch reaches about as many experts as if this share of them were equally likely.
constexpr double kReachedShare = 0.9;
// The slowest of a team takes this much longer than the mean, for each doubling of the team.
constexpr double kStraggling = 0.08;
// Groups of streams reach a team out of time and uneven, and wait for its round. Fitted on 16 machines.
constexpr double kWaitBetweenStages = 0.3;
// A layer has about 21 rounds of the thread pool, and each ends this much later for each doubling of the
// threads.
constexpr double kRoundsUs = 21 * 1.2;
// For one thread to encrypt and write a message, or to read and decrypt one.
constexpr double kMessageUs = 12;
// Of the int8 kernels' rate.
constexpr double kFourBitRate = 1.15;

// One layer's time, in parts that follow each other.
struct LayerTime {
  double dense_us = 0;
  double experts_us = 0;
  double wire_us = 0;
  double link_bytes = 0;  // for one row

  double total_us() const { return dense_us + experts_us + wire_us; }
};

class Stages {
 public:
  Stages(const ClusterConfig& config, const ModelConfig& model, const Layout& layout,
         const std::vector<WorkerSeat>& seats)
      : config_(config), model_(model), layout_(layout), costs_(costs_of(config.settings)) {
    for (const WorkerSeat& seat : seats) {
      worker_cores_ += cores_of(*config.find(seat.node));
      workers_ += !seat.parts.empty();
    }
    worker_cores_ /= seats.size();
  }

  double workers() const { return workers_; }
  double round_trip_us() const { return config_.rtt_ms * 1000 + config_.settings.network_round_trip_us; }

  // A worker that has all the experts takes `rows` through a layer by itself.
  LayerTime alone(double rows) const {
    return {dense_us(rows, worker_cores_),
            experts_us(experts_reached(model_, rows), rows * model_.experts_per_token)};
  }

  // `runners` with `runner_cores` each bring `rows` in all to `team` owners.
  LayerTime in_step(double rows, double runners, double runner_cores, double team) const {
    const double own_rows = std::ceil(rows / runners);
    const double experts = experts_reached(model_, rows);
    // Owners have equal shares of all the experts, but not of those that a small batch reaches.
    const double unlucky = std::sqrt(experts / team * (1 - experts / model_.experts) * 2 * std::log(team));
    const double slowest = 1 + kStraggling * std::log2(team);
    LayerTime time{
        slowest * dense_us(own_rows, runner_cores),
        slowest * experts_us(std::ceil(experts / team + unlucky), rows * model_.experts_per_token / team)};
    // A call and a reply go each way between any two, and the threads share the links.
    time.experts_us += 4 * kMessageUs * std::ceil((runners - 1) / worker_cores_);
    const double away = layout_.kind == LayoutKind::kMixed ? 1 - 1 / team : 1;
    time.link_bytes =
        away * touched(team, model_.experts_per_token) * (expert_input_bytes(model_) + partial_bytes(model_));
    time.wire_us = exchange_us(round_trip_us(), config_.settings.network_spread_us, team) +
                   own_rows * time.link_bytes / (config_.settings.network_mbit_s / 8.0);
    return time;
  }

  // A hub lane draws its share of a batch's tokens on one thread.
  double sampling_us(double streams, const std::vector<const NodeConfig*>& coordinators) const {
    const double hubs = 1.0 * coordinators.size() * hub_lanes_for(config_.settings, layout_.kind, model_);
    const double head = layout_.splits_head ? 0 : head_weights(model_);
    return head / costs_.memory_bytes_per_us +
           std::ceil(streams / hubs) * (costs_.sample_us + head / costs_.large_multiply_adds_per_us);
  }

  // Every worker has a share of a split head, and reads it once for each batch.
  double split_head_us(double streams, double batches) const {
    if (!layout_.splits_head) return 0;
    return head_weights(model_) / (workers_ * worker_cores_) *
           (batches / costs_.memory_bytes_per_us + streams / costs_.large_multiply_adds_per_us);
  }

 private:
  double dense_us(double rows, double cores) const {
    return (LayerWeights::bytes_for(model_) / costs_.memory_bytes_per_us +
            rows * dense_row_us(costs_, model_, {0, model_.layers}) / model_.layers) /
               cores +
           kRoundsUs * std::log2(std::max(cores, 1.0));
  }

  // The next weights are fetched during the arithmetic, so the shorter of the two is half hidden.
  double experts_us(double experts, double visits) const {
    const double reading = experts * expert_read_bytes(model_) / costs_.memory_bytes_per_us;
    const double arithmetic = visits * model_.expert_weights() / costs_.large_multiply_adds_per_us /
                              (model_.expert_bits == 4 ? kFourBitRate : 1);
    return (std::max(reading, arithmetic) + std::min(reading, arithmetic) / 2) / worker_cores_;
  }

  const ClusterConfig& config_;
  const ModelConfig& model_;
  const Layout& layout_;
  const MachineCosts costs_;
  double workers_ = 0;
  double worker_cores_ = 0;
};

bool every_runner_has_its_experts(const Layout& layout, const std::vector<WorkerSeat>& seats) {
  const size_t shards_per_layer =
      std::ranges::count(layout.shards, layout.shards.front().first_layer, &Shard::first_layer);
  return std::ranges::all_of(seats, [&](const WorkerSeat& seat) {
    size_t wanted = 0;
    for (const PartId part : seat.parts)
      wanted += layout.is_span(part) ? 1 + layout.spans[part].layer_count * shards_per_layer : 0;
    return seat.parts.size() >= wanted;
  });
}

}  // namespace

double experts_reached(const ModelConfig& model, double rows) {
  return touched(std::max<double>(model.experts * kReachedShare, model.experts_per_token),
                 rows * model.experts_per_token);
}

double reads_saved_by_sharing(const ModelConfig& model, double rows, double team) {
  return experts_reached(model, rows) - experts_reached(model, rows * team) / team;
}

// Each way, the layer waits for the latest of team^2 messages.
double exchange_us(double round_trip_us, double spread_us, double team) {
  return round_trip_us + (round_trip_us * kMachineCosts.fan_out_wait + spread_us) * std::log2(team);
}

Prediction predict_in_stages(const ClusterConfig& config, const ModelConfig& model, const Layout& layout,
                             const std::vector<WorkerSeat>& seats, uint32_t streams) {
  const Stages stages(config, model, layout, seats);
  const double rows = streams + (streams - 1) * kMachineCosts.prompt_rows;
  const double spans = layout.spans.size();
  // The span with the most layers for each of its holders sets the pace of a full pipeline.
  double team = stages.workers();
  double unevenness = 1;
  for (PartId span = 0; span < spans && layout.kind != LayoutKind::kPerLayer; ++span) {
    double holders = 0;
    for (const WorkerSeat& seat : seats) {
      const auto held = std::ranges::count_if(seat.parts, [&](PartId part) { return layout.is_span(part); });
      if (holds(seat.parts, span)) holders += 1.0 / held;
    }
    team = std::max(1.0, std::min(team, holders));
    unevenness =
        std::max(unevenness, stages.workers() / holders * layout.spans[span].layer_count / model.layers);
  }
  const double batch = std::max(1.0, rows / spans * (streams > spans ? unevenness : 1));

  // Batches that go round by themselves meet, and wait for each other.
  LayerTime time = stages.alone(std::max(1.0, rows * unevenness / stages.workers()));
  const double crowding = 1 + 0.25 * std::min(1.0, (streams - 1) / stages.workers()) *
                                  (1 - experts_reached(model, rows / stages.workers()) / model.experts);
  time.experts_us *= crowding;
  const auto coordinators = config.coordinators(config.find(seats.front().node)->group);
  if (layout.kind == LayoutKind::kPerLayer) {
    time = stages.in_step(rows, coordinators.size(), cores_of(*coordinators.front()), team);
  } else if (layout.kind == LayoutKind::kMixed) {
    const LayerTime shared = stages.in_step(batch, team, cores_of(*config.find(seats.front().node)), team);
    if (shared.total_us() < time.total_us() || !every_runner_has_its_experts(layout, seats)) time = shared;
  }

  const double forwards = layout.kind == LayoutKind::kPerLayer ? 0 : spans + 1;
  const double wire_us =
      model.layers * time.wire_us + (forwards / 2 + head_round_trips(layout)) * stages.round_trip_us();
  const double dense_at_hubs_us = layout.kind == LayoutKind::kPerLayer ? time.dense_us : 0;
  const double workers_us = model.layers * (time.experts_us + time.dense_us - dense_at_hubs_us) +
                            stages.split_head_us(streams, std::min<double>(streams, spans));
  const double hubs_us = model.layers * dense_at_hubs_us + stages.sampling_us(streams / spans, coordinators);
  const bool has_several_teams = layout.kind == LayoutKind::kMixed && spans > 1;
  const double waiting = has_several_teams && streams > 1 ? 1 + kWaitBetweenStages : 1;
  return {.token_us = waiting * (wire_us + workers_us) + hubs_us,
          .wire_us = wire_us,
          .link_bytes_per_token =
              model.layers * (time.link_bytes + cache_row_bytes(model)) + forwards * hidden_bytes(model),
          .bottleneck = bottleneck(wire_us, hubs_us, workers_us)};
}

}  // namespace moehub
