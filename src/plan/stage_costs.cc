#include "plan/stage_costs.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "model/page_set.h"
#include "model/partials.h"
#include "model/weights.h"
#include "plan/planner.h"

namespace moehub {
namespace {

// journal/planning-the-round.md has the runs that these are fitted to.

// Routing is uneven, so a batch reaches about as many experts as if this share of them were equally likely.
constexpr double kReachedShare = 0.9;
// The slowest of a team takes this much longer than the mean, for each doubling of the team.
constexpr double kStraggling = 0.12;
// Groups of streams reach a team out of time and uneven, and wait for its round.
constexpr double kWaitBetweenStages = 0.3;
// Handing a job to a worker's threads, and waiting for the last of them.
constexpr double kJobUs = 30;
// For one thread to encrypt and write a message, or to read and decrypt one.
constexpr double kMessageUs = 30;
constexpr double kMessageBytesPerUs = 1500;
// The slowest 1% of rounds in step, over the mean. Prompts are sliced, but come unevenly.
constexpr double kSlowRound = 1.15;
// The standard deviations that 1% of the cases exceed.
constexpr double kRareDeviations = 2.33;
// Besides its own, a prompt waits for the round that is under way, and for a crew.
constexpr double kRoundsBeforeAPrompt = 1.5;
// Of a shard in step.
constexpr double kMostHolders = 3;
// In a round with streams.
constexpr double kRowsOfAPrompt = 90;

// Some of a group's workers. No time below rises if one of them gets more cores.
struct Workers {
  double count = 0;
  double cores = 0;
  double least_cores = 0;
  uint64_t least_memory = 0;

  double mean_cores() const { return cores / count; }
};

// One layer's time for all the rows of a round.
struct LayerTime {
  double total_us = 0;
  double wire_us = 0;  // that nothing hides
  uint32_t micro_batches = 1;
};

// For one core. Attention takes a stream at a time, and so is slower than a batch's products.
double row_us_in_a_layer(const MachineCosts& costs, const ModelConfig& model) {
  constexpr double kAttentionRate = 0.6;
  MachineCosts without_context = costs;
  without_context.context = 1;
  const double products_us = dense_row_us(without_context, model, {0, model.layers});
  return (products_us + (dense_row_us(costs, model, {0, model.layers}) - products_us) / kAttentionRate) /
         model.layers;
}

// A slice's rows share their reading of the cache.
double prompt_row_us_in_a_layer(MachineCosts costs, const ModelConfig& model, uint32_t prompt_rows) {
  costs.context = prompt_rows / 2 + 1;
  costs.memory_bytes_per_us *= kRowsOfAPrompt;
  return dense_row_us(costs, model, {0, model.layers}) / model.layers;
}

class Stages {
 public:
  Stages(const ClusterConfig& config, GroupId group, const ModelConfig& model, const Layout& layout)
      : config_(config),
        model_(model),
        layout_(layout),
        costs_(costs_of(config.settings)),
        coordinators_(config.coordinators(group)),
        stages_(layout.spans.size()),
        dense_row_us_(row_us_in_a_layer(costs_, model)),
        prompt_row_us_(prompt_row_us_in_a_layer(costs_, model, planned_prompt_rows(config.settings, model))) {
  }

  Prediction predict(const Workers& workers, double streams) const {
    const double prompt_rows = (streams - 1) * costs_.prompt_rows;
    const double prompt = planned_prompt_rows(config_.settings, model_);
    const bool reads_alone = is_quicker_alone(workers, streams + prompt_rows);
    const LayerTime layer =
        reads_alone ? alone(workers, streams + prompt_rows) : in_step(workers, streams + prompt_rows);
    const double wire_us = model_.layers * layer.wire_us + hops() / 2 * round_trip_us();
    const double hubs_us = head_at_hubs_us(streams);
    const double workers_us =
        model_.layers * (layer.total_us - layer.wire_us) + head_at_workers_us(workers, streams);
    const bool has_several_teams = layout_.kind == LayoutKind::kMixed && stages_ > 1 && streams > 1;
    const double token_us =
        (has_several_teams ? 1 + kWaitBetweenStages : 1) * (wire_us + workers_us) + hubs_us;

    // What a piece of a prompt adds to the way through all the stages.
    const double piece = std::min<double>(
        prompt, reads_alone || streams == 1 ? prompt_rows_in_a_pass(model_) : kRowsOfAPrompt);
    const double piece_us =
        model_.layers *
        (reads_alone ? pass_us(piece, workers.mean_cores())
                     : std::max(0.0, in_step(workers, streams + stages_ * piece).total_us - layer.total_us));
    const double pieces_in_a_round = prompt_rows / piece / (reads_alone ? workers.count : stages_);
    const double pieces = std::ceil(prompt / piece);
    return {.token_us = token_us,
            .slow_token_us = kSlowRound * token_us + rare_wait_us(pieces_in_a_round, piece_us, token_us),
            .first_token_us = (streams > 1 ? kRoundsBeforeAPrompt * token_us / stages_ : 0) +
                              (streams == 1 && reads_alone ? piece_us : token_us + piece_us) *
                                  (pieces + stages_ - 1) / stages_,
            .wire_us = wire_us,
            .link_bytes_per_token = model_.layers * ((reads_alone ? 0 : exchanged_bytes(team_of(workers))) +
                                                     cache_row_bytes(model_)) +
                                    hops() * hidden_bytes(model_),
            .micro_batches = layer.micro_batches,
            .bottleneck = bottleneck(wire_us, hubs_us, workers_us)};
  }

 private:
  double round_trip_us() const { return config_.rtt_ms * 1000 + config_.settings.network_round_trip_us; }
  double read_us(double bytes) const { return bytes / costs_.memory_bytes_per_us; }
  double arithmetic_us(double multiply_adds) const {
    return multiply_adds / costs_.large_multiply_adds_per_us;
  }
  bool runs_at_hubs() const { return layout_.kind == LayoutKind::kPerLayer; }
  bool runners_draw() const { return !runs_at_hubs() && stages_ == 1; }
  // Between nodes, outside the layers' exchanges.
  double hops() const {
    return runs_at_hubs() || runners_draw() ? 0 : stages_ + 1 + 2 * head_round_trips(layout_);
  }
  double team_of(const Workers& workers) const { return std::max(1.0, std::floor(workers.count / stages_)); }

  double spans_of_a_worker(const Workers& workers) const {
    return std::max(1.0,
                    std::min<double>(config_.settings.min_copies, workers.count) * stages_ / workers.count);
  }

  // The stage with the most layers for each of its workers sets the pace of a full pipeline.
  double unevenness(const Workers& workers) const {
    if (spans_of_a_worker(workers) > 1) return 1;
    double most = 0;
    for (size_t stage = 0; stage < layout_.spans.size(); ++stage) {
      const double team = team_of(workers) + (stage < std::fmod(workers.count, stages_));
      most = std::max(most, layout_.spans[stage].layer_count / team);
    }
    return most * workers.count / model_.layers;
  }

  // What pieces add to the slowest 1% of the gaps, if so many come to each worker, or team, in a round.
  double rare_wait_us(double pieces, double piece_us, double token_us) const {
    if (pieces * stages_ < 0.01) return 0;
    const double share_of_the_time = pieces * piece_us / token_us;
    return piece_us * std::min(1.0, kRareDeviations * std::sqrt(share_of_the_time));
  }

  // For one core. Little of the reading hides behind the arithmetic.
  double experts_us(double experts, double visits) const {
    return read_us(experts * expert_read_bytes(model_)) + arithmetic_us(visits * model_.expert_weights());
  }

  double rows_of_a_pass(const Workers& workers, double rows) const {
    return std::max(1.0, rows * unevenness(workers) / workers.count);
  }

  // A worker that has all the experts takes `rows` through a layer by itself.
  double pass_us(double rows, double cores) const {
    return kJobUs + (read_us(LayerWeights::bytes_for(model_)) + rows * dense_row_us_ +
                     experts_us(experts_reached(model_, rows), rows * model_.experts_per_token)) /
                        cores;
  }

  // Batches that go round by themselves meet, and wait for each other. A worker's spans take turns.
  LayerTime alone(const Workers& workers, double rows) const {
    const double own_rows = rows_of_a_pass(workers, rows);
    const double turns = std::min(spans_of_a_worker(workers), own_rows);
    const double crowding = 0.25 * std::min(1.0, (rows - 1) / workers.count) *
                            (1 - experts_reached(model_, own_rows) / model_.experts);
    return {(1 + crowding) * turns * pass_us(own_rows / turns, workers.mean_cores())};
  }

  bool is_quicker_alone(const Workers& workers, double rows) const {
    if (layout_.kind != LayoutKind::kMixed) return !runs_at_hubs();
    const double stage_bytes = layout_.spans.front().layer_count *
                               (LayerWeights::bytes_for(model_) + model_.experts * expert_read_bytes(model_));
    const bool each_has_its_experts = team_of(workers) <= kMostHolders && workers.least_memory > stage_bytes;
    return each_has_its_experts && alone(workers, rows).total_us < in_step(workers, rows).total_us;
  }

  // For one row in one layer. An owner that has one of its experts sends a shorter reply.
  double exchanged_bytes(double team) const {
    const double choices = model_.experts_per_token;
    const double owners = touched(team, choices);
    const double with_one = choices * std::pow(1 - 1 / team, choices - 1);
    const PartialSizes reply(model_, /*with_single_outputs=*/true);
    return (runs_at_hubs() ? 1 : 1 - 1 / team) *
           (owners * expert_input_bytes(model_) + with_one * reply.bytes(1) +
            (owners - with_one) * reply.bytes(2));
  }

  // The runners choose between one and two micro-batches by their measurements, so this takes the quicker.
  LayerTime in_step(const Workers& workers, double all_rows) const {
    const double team = team_of(workers);
    const double rows = std::max(1.0, all_rows * unevenness(workers) / stages_);
    Workers runners{team, team * workers.mean_cores(), workers.least_cores};
    if (runs_at_hubs()) {
      const double least =
          cores_of(*std::ranges::min(coordinators_, {}, [](auto* it) { return cores_of(*it); }));
      runners = {1.0 * coordinators_.size(), coordinators_.size() * least, least};
    }
    const double slowest = 1 + kStraggling * std::log2(team);
    const double own_rows = std::ceil(rows / runners.count);
    // Rows are shared out by speed, but each runner reads all the dense weights.
    const double dense_us = read_us(LayerWeights::bytes_for(model_)) / runners.least_cores +
                            own_rows * dense_row_us_ / runners.mean_cores();
    const double shared_expert_us = dense_us * 3 * model_.hidden * model_.shared_width_in(model_.layers - 1) /
                                    LayerWeights::bytes_for(model_);
    // All wait for the attention of the runner that has a prompt's slice.
    const double prompt_rows = (rows - 1) * costs_.prompt_rows / (1 + costs_.prompt_rows);
    const double more_rows =
        std::max(0.0, std::min(prompt_rows, kRowsOfAPrompt) - prompt_rows / runners.count);
    const double attention_us = kJobUs + slowest *
                                             (dense_us + more_rows * prompt_row_us_ / runners.mean_cores()) *
                                             (1 - shared_expert_us / dense_us);
    const auto owner_us = [&](double batch) {
      const double experts = experts_reached(model_, batch);
      // Owners have equal shares of all the experts, but not of those that a small batch reaches.
      const double unlucky = std::sqrt(experts / team * (1 - experts / model_.experts) * 2 * std::log(team));
      return kJobUs +
             slowest *
                 experts_us(std::ceil(experts / team + unlucky), batch * model_.experts_per_token / team) /
                 workers.mean_cores();
    };
    // A call and a reply go each way between any two, and the threads share the links.
    const double bytes = own_rows * exchanged_bytes(team);
    const double messages_us =
        (4 * kMessageUs * (std::min(runners.count, rows) - 1) + 2 * bytes / kMessageBytesPerUs) /
        std::min(workers.least_cores, team);
    const double exchange = exchange_us(round_trip_us(), config_.settings.network_spread_us, team);
    const double sending_us = bytes / (config_.settings.network_mbit_s / 8.0);

    const double one_us = attention_us + messages_us + owner_us(rows) + shared_expert_us;
    const double idle_us = std::max(0.0, exchange + sending_us - shared_expert_us);
    // Each micro-batch has half of the runners, and is sometimes held up by the other.
    const double two_us = attention_us + messages_us + 2 * owner_us(rows / 2) + shared_expert_us;
    const double way_of_one_us = attention_us + messages_us / 2 + owner_us(rows / 2) + exchange + sending_us;
    const double overlapped_us = std::hypot(two_us * two_us, way_of_one_us * way_of_one_us);
    const LayerTime two{std::sqrt(overlapped_us), std::sqrt(overlapped_us) - two_us, 2};
    return two.total_us < one_us + idle_us && rows >= 2 ? two : LayerTime{one_us + idle_us, idle_us};
  }

  // A runner that draws reads the whole head. A split one is read once for each batch.
  double head_at_workers_us(const Workers& workers, double streams) const {
    const double drawing_us = arithmetic_us(streams * head_weights(model_)) / workers.cores;
    if (runners_draw())
      return drawing_us +
             read_us(head_weights(model_)) / (layout_.in_step ? workers.least_cores : workers.mean_cores());
    if (!layout_.splits_head) return 0;
    return drawing_us + std::min(streams, stages_) * read_us(head_weights(model_)) / workers.cores;
  }

  // A hub lane draws its share of a batch's tokens on one thread.
  double head_at_hubs_us(double streams) const {
    if (runners_draw()) return 0;
    const double hubs = 1.0 * coordinators_.size() * hub_lanes_for(config_.settings, layout_.kind, model_);
    const double head = layout_.splits_head ? 0 : head_weights(model_);
    return read_us(head) + std::ceil(streams / stages_ / hubs) * (costs_.sample_us + arithmetic_us(head));
  }

  const ClusterConfig& config_;
  const ModelConfig& model_;
  const Layout& layout_;
  const MachineCosts costs_;
  const std::vector<const NodeConfig*> coordinators_;
  const double stages_;
  const double dense_row_us_;
  const double prompt_row_us_;
};

// The quickest first, and otherwise the roomiest.
std::vector<WorkerSeat> by_speed(const ClusterConfig& config, std::vector<WorkerSeat> seats) {
  std::ranges::stable_sort(seats, std::greater(), [&](const WorkerSeat& seat) {
    return std::tuple(cores_of(*config.find(seat.node)), seat.memory, seat.max_experts);
  });
  return seats;
}

// How many of the first seats it takes to hold the required copies, if none of their room were wasted.
size_t fewest_that_hold(const std::vector<PartNeed>& needs, const std::vector<WorkerSeat>& seats) {
  double bytes = 0;
  double experts = 0;
  size_t fewest = 1;
  for (const PartNeed& need : needs) {
    const bool is_on_every_worker = need.team && need.experts == 0;
    if (!is_on_every_worker) bytes += need.min_copies * need.bytes();
    experts += need.min_copies * need.experts;
    fewest = std::max<size_t>(fewest, need.min_copies);
  }
  const double own_bytes = needs.front().team ? needs.front().bytes() : 0;
  size_t count = 0;
  for (; count < seats.size() && (count < fewest || bytes > 0 || experts > 0); ++count) {
    bytes -= seats[count].memory - own_bytes;
    experts -= seats[count].max_experts;
  }
  return count;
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

// A slow worker can hold a whole team up, and so can too many. So this tries the quickest few, then one more,
// and so on. The best number at the planned load then counts for every load.
Prediction predict_in_stages(const ClusterConfig& config, const ModelConfig& model, const Layout& layout,
                             const std::vector<WorkerSeat>& seats, uint32_t streams) {
  const Stages stages(config, config.find(seats.front().node)->group, model, layout);
  const std::vector<WorkerSeat> sorted = by_speed(config, seats);
  const size_t fewest = std::max(fewest_that_hold(part_needs(layout, model, config.settings), sorted),
                                 layout.in_step ? std::min(sorted.size(), 2 * layout.spans.size()) : 0);
  Workers workers{.least_memory = sorted.front().memory};
  Workers best;
  double best_us = std::numeric_limits<double>::infinity();
  for (const WorkerSeat& seat : sorted) {
    const double cores = cores_of(*config.find(seat.node));
    workers = {workers.count + 1, workers.cores + cores, cores, std::min(workers.least_memory, seat.memory)};
    if (workers.count < fewest) continue;
    const double token_us = stages.predict(workers, config.settings.planned_streams).token_us;
    if (token_us > best_us) continue;
    best = workers;
    best_us = token_us;
  }
  Prediction prediction = stages.predict(best, streams);
  for (const WorkerSeat& seat : std::span(sorted).subspan(best.count))
    prediction.left_out.push_back(seat.node);
  return prediction;
}

}  // namespace moehub
