#include "plan/cost_model.h"

#include <algorithm>
#include <cmath>

#include "model/hidden.h"
#include "model/layer_shape.h"
#include "model/span_cache.h"
#include "model/weights.h"
#include "plan/stage_costs.h"

namespace moehub {
namespace {

constexpr const MachineCosts& kCosts = kMachineCosts;
constexpr double kLongestTokenUs = 1e10;

// Work on a set of like things (links, layers or experts), each paid for once by a batch that touches it.
struct Demand {
  double things = 0;
  double touch_us = 0;
  double uses = 0;  // by one token
  double use_us = 0;
};

struct Server {
  std::vector<Demand> demands;
  double visits = 0;  // by one token
  double waited = 0;  // those visits, less the ones that overlap with other servers'
  double copies = 1;  // of this server
  bool is_hub = false;

  double batch_us(double tokens) const {
    double total = 0;
    for (const Demand& demand : demands) {
      const double uses = tokens * demand.uses;
      total += -std::expm1(-uses / demand.things) * demand.things * demand.touch_us + uses * demand.use_us;
    }
    return total;
  }

  // A row waits out half the batch in progress, then goes with all that arrived meanwhile.
  double token_us(double other_tokens_per_us) const {
    const double alone = batch_us(1 / visits);
    const double rate = other_tokens_per_us * (1 + kCosts.prompt_rows);
    double low = alone;
    double high = kLongestTokenUs;
    while (high > low * 1.001) {
      const double cycle = std::sqrt(low * high);
      (batch_us(1 / visits + rate * cycle) > cycle ? low : high) = cycle;
    }
    return copies * waited * (low + (low - alone) / 2);
  }
};

double expert_multiply_adds(const ModelConfig& model) { return model.expert_weights(); }
double multiply_adds_per_us(const MachineCosts& costs, const ModelConfig& model) {
  return has_large_experts(model) ? costs.large_multiply_adds_per_us : costs.multiply_adds_per_us;
}

// Builds the servers of one group.
class QueueingNetwork {
 public:
  QueueingNetwork(const ClusterConfig& config, const ModelConfig& model, const Layout& layout, double workers,
                  double hubs)
      : costs_(costs_of(config.settings)),
        model_(model),
        layout_(layout),
        link_bytes_per_us_(config.settings.network_mbit_s / 8.0),
        workers_(workers),
        hubs_(hubs) {
    const double shards = std::max<double>(1, layout.shards.size()) / model.layers;
    if (!layout.shards.empty()) fan_out_ = touched(shards, model.experts_per_token);
  }

  // `share` of each part's rows come to this worker.
  void add_worker(const NodeConfig& node, const std::vector<std::pair<PartId, double>>& shares) {
    if (shares.empty()) return;
    Server& server = servers.emplace_back();
    const double pace = gain_from(node.threads) * node.speed / 100.0;
    Demand experts;
    double dispatches = 0;
    for (const auto& [part, share] : shares) {
      if (layout_.is_span(part)) {
        add_span(server, layout_.spans[part], share, pace, 1);
        add_messages(server, 1, share, hidden_bytes(model_), 1);
        if (layout_.splits_head) add_head_share(server, share / layout_.spans.size(), pace);
        continue;
      }
      const Shard& shard = layout_.shard(part);
      const double fraction = share * shard.expert_count / model_.experts;
      experts.things += shard.expert_count;
      experts.uses += fraction * model_.experts_per_token;
      dispatches += fraction * fan_out_;
    }
    if (dispatches == 0) return;
    add_experts(server, experts.things, experts.uses, pace);
    const double runners = layout_.kind == LayoutKind::kPerLayer ? hubs_ : workers_;
    add_messages(server, runners, dispatches, partial_bytes(model_), 1);
    server.waited -= dispatches * (1 - (1 + costs_.fan_out_wait * std::log2(fan_out_)) / fan_out_);
  }

  void add_hubs(const NodeConfig& coordinator, uint32_t lanes) {
    Server& server = servers.emplace_back(Server{.copies = hubs_, .is_hub = true});
    const double share = 1 / server.copies;
    const double head = layout_.splits_head ? 0 : head_weights(model_);
    server.demands.push_back({1, head / costs_.memory_bytes_per_us, share,
                              costs_.sample_us + head / multiply_adds_per_us(costs_, model_)});
    if (layout_.kind == LayoutKind::kPerLayer) {
      const double pace =
          gain_from(std::max(1.0, 1.0 * coordinator.threads / lanes)) * coordinator.speed / 100.0;
      add_span(server, layout_.spans[0], share, pace, lanes);
    } else {
      add_messages(server, 1, share, hidden_bytes(model_), lanes);
    }
  }

  std::vector<Server> servers;
  double link_bytes = 0;

 private:
  // A light model's layers with remote experts are too short to share, and run on the lane.
  double gain_from(double threads) const { return is_heavy(model_) || layout_.shards.empty() ? threads : 1; }

  // `sharers` threads share the node's link.
  void add_messages(Server& server, double links, double rows, double row_bytes, double sharers) {
    server.demands.push_back({links, costs_.message_us, rows, costs_.message_row_us});
    add_bytes(server, rows, row_bytes, sharers);
    server.visits += rows;
    server.waited += rows;
  }

  void add_bytes(Server& server, double rows, double row_bytes, double sharers) {
    server.demands.push_back({1, 0, rows, row_bytes * sharers / link_bytes_per_us_});
    link_bytes += server.copies * rows * row_bytes;
  }

  void add_experts(Server& server, double count, double picks, double pace) const {
    const double each = expert_multiply_adds(model_) / pace;
    server.demands.push_back({count, expert_read_bytes(model_) / pace / costs_.memory_bytes_per_us, picks,
                              each / multiply_adds_per_us(costs_, model_)});
  }

  void add_head_share(Server& server, double share, double pace) const {
    const double weights = share * head_weights(model_) / pace;
    server.demands.push_back(
        {1, weights / costs_.memory_bytes_per_us, 1, weights / multiply_adds_per_us(costs_, model_)});
  }

  void add_span(Server& server, const Span& span, double share, double pace, double sharers) {
    const double layers = span.layer_count;
    const double read_us = LayerWeights::bytes_for(model_) / costs_.memory_bytes_per_us;
    server.demands.push_back(
        {layers, read_us / pace, share * layers, dense_row_us(costs_, model_, span) / layers / pace});
    add_bytes(server, share, layers * cache_row_bytes(model_), sharers);  // to the mirror
    if (layout_.shards.empty()) {
      return add_experts(server, layers * model_.experts, share * layers * model_.experts_per_token, pace);
    }
    // Rows for one worker share a write. A row waits once for each layer, however many shards it goes to.
    const double sent = share * layers * fan_out_;
    add_messages(server, workers_, sent, expert_input_bytes(model_), sharers);
    server.visits -= sent - share * layers;
    server.waited -= sent - share * layers;
  }

  const MachineCosts costs_;
  const ModelConfig& model_;
  const Layout& layout_;
  const double link_bytes_per_us_;
  const double workers_;
  const double hubs_;  // lanes of all coordinators
  double fan_out_ = 1;
};

}  // namespace

MachineCosts costs_of(const Settings& settings) {
  MachineCosts costs;
  costs.multiply_adds_per_us *= settings.core_multiply_adds_per_us / costs.large_multiply_adds_per_us;
  costs.large_multiply_adds_per_us = settings.core_multiply_adds_per_us;
  costs.memory_bytes_per_us = settings.core_bytes_per_us;
  // An answer fills the last two thirds of its context.
  costs.context = settings.planned_context * 2 / 3;
  return costs;
}

uint32_t planned_prompt_rows(const Settings& settings, const ModelConfig& model) {
  return std::max(1U, std::min(settings.planned_context, model.context_limit) / 3);
}

double cores_of(const NodeConfig& node) { return node.threads * node.speed / 100.0; }
double cache_row_bytes(const ModelConfig& model) {
  double bytes = 0;
  for (uint32_t layer = 0; layer < model.layers; ++layer) bytes += LayerShape(model, layer).row().bytes();
  return bytes / model.layers;
}
double expert_read_bytes(const ModelConfig& model) {
  // A nibble each, and a factor for every 32.
  return model.expert_weights() * (model.expert_bits == 4 ? 17.0 / 32 : 1);
}
double head_weights(const ModelConfig& model) { return 1.0 * model.vocabulary * model.hidden; }
double head_round_trips(const Layout& layout) { return layout.splits_head ? 3 : 0; }
double touched(double things, double uses) { return things * (1 - std::pow(1 - 1 / things, uses)); }

double dense_row_us(const MachineCosts& costs, const ModelConfig& model, const Span& span) {
  double multiply_adds = span.layer_count * (1.0 * model.hidden * model.experts +
                                             model.shared_expert * expert_multiply_adds(model));
  double cache_bytes = 0;
  for (uint32_t layer = span.first_layer; layer < span.first_layer + span.layer_count; ++layer) {
    const LayerShape attention(model, layer);
    multiply_adds += attention.weights() + attention.multiply_adds(costs.context);
    cache_bytes += attention.bytes_read(costs.context);
  }
  return multiply_adds / multiply_adds_per_us(costs, model) + cache_bytes / costs.memory_bytes_per_us +
         span.layer_count * costs.layer_row_us;
}

const char* bottleneck(double wire_us, double hubs_us, double workers_us) {
  if (wire_us > std::max(hubs_us, workers_us)) return "round trips";
  return hubs_us > workers_us ? "hubs" : "workers";
}

bool is_heavy(const ModelConfig& model) { return expert_multiply_adds(model) > 32 * 1024; }

double round_trips_per_token(const Layout& layout, const ModelConfig& model) {
  const double forwarding = layout.kind == LayoutKind::kPerLayer ? 0 : (layout.spans.size() + 1) / 2.0;
  return forwarding + (layout.shards.empty() ? 0 : model.layers);
}

double part_work_us(const MachineCosts& costs, const Layout& layout, PartId part, const ModelConfig& model) {
  const double layer_us =
      model.experts_per_token * expert_multiply_adds(model) / multiply_adds_per_us(costs, model);
  if (!layout.is_span(part)) return layer_us * layout.shard(part).expert_count / model.experts;
  const Span& span = layout.spans[part];
  return dense_row_us(costs, model, span) + (layout.shards.empty() ? span.layer_count * layer_us : 0);
}

uint64_t positions_within(Micros time, const ClusterConfig& config, const ModelConfig& model, GroupId group) {
  double cores = 0;
  for (const NodeConfig* worker : config.workers(group)) cores += cores_of(*worker);
  const MachineCosts costs = costs_of(config.settings);
  const double read_us =
      model.layers * ExpertWeights::bytes_for(model, model.experts) / costs.memory_bytes_per_us;
  return time * cores /
         (read_us / prompt_rows_in_a_pass(model) +
          part_work_us(costs, {.spans = {{0, model.layers}}}, 0, model));
}

uint32_t hub_lanes_for(const Settings& settings, LayoutKind kind, const ModelConfig& model) {
  if (settings.hub_lanes != 0) return settings.hub_lanes;
  if (kind != LayoutKind::kPerLayer) return 2;
  return has_large_experts(model) ? 1 : 4;
}

Prediction predict(const ClusterConfig& config, const ModelConfig& model, const Layout& layout,
                   const std::vector<WorkerSeat>& seats, uint32_t streams) {
  if (has_large_experts(model)) return predict_in_stages(config, model, layout, seats, streams);
  std::vector<double> holder_speed(layout.part_count());
  for (const WorkerSeat& seat : seats) {
    for (const PartId part : seat.parts) holder_speed[part] += seat.speed;
  }
  const std::vector<const NodeConfig*> coordinators =
      config.coordinators(config.find(seats.front().node)->group);
  const uint32_t lanes = hub_lanes_for(config.settings, layout.kind, model);
  QueueingNetwork network(config, model, layout, seats.size(), coordinators.size() * lanes);
  for (const WorkerSeat& seat : seats) {
    std::vector<std::pair<PartId, double>> shares;
    shares.reserve(seat.parts.size());
    for (const PartId part : seat.parts) shares.emplace_back(part, seat.speed / holder_speed[part]);
    network.add_worker(*config.find(seat.node), shares);
  }
  network.add_hubs(*coordinators.front(), lanes);

  const double round_trip_us = config.rtt_ms * 1000 + config.settings.network_round_trip_us;
  Prediction prediction{
      .wire_us = (round_trips_per_token(layout, model) + head_round_trips(layout)) * round_trip_us,
      .link_bytes_per_token = network.link_bytes};
  // Slower tokens mean lighter servers, so exactly one gap is the sum of its own parts.
  double low = std::max(1.0, prediction.wire_us);
  double high = kLongestTokenUs;
  while (high > low * 1.002) {
    const double gap = std::sqrt(low * high);
    double hubs = 0;
    double workers = 0;
    for (const Server& server : network.servers) {
      (server.is_hub ? hubs : workers) += server.token_us((streams - 1) / gap);
    }
    (prediction.wire_us + hubs + workers > gap ? low : high) = gap;
    prediction.bottleneck = bottleneck(prediction.wire_us, hubs, workers);
  }
  prediction.token_us = high;
  // A prompt's pieces follow each other through the spans, a few at a time. They share their threads with
  // streams for as much of the time as a stream waits for the others.
  double lone_us = prediction.wire_us;
  for (const Server& server : network.servers) lone_us += server.token_us(0);
  const double contested = std::max(0.0, 1 - lone_us / high);
  const double spans = layout.spans.size();
  const double prompt = planned_prompt_rows(config.settings, model);
  const double pieces = std::ceil(prompt / prompt_rows_in_a_pass(model));
  const double row_us = part_work_us(costs_of(config.settings), {.spans = {{0, model.layers}}}, 0, model) /
                        cores_of(*config.find(seats.front().node));
  prediction.first_token_us = high * std::ceil(pieces / (spans + 2)) +
                              (1 + contested) * prompt * row_us * (pieces + spans - 1) / (pieces * spans);
  return prediction;
}

}  // namespace moehub
