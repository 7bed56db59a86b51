#include "plan/stage_costs.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "model/page_set.h"
#include "model/partials.h"
#include "model/weights.h"
#include "plan/layer_costs.h"
#include "plan/part_needs.h"

namespace moehub {
namespace {

// journal/planning-the-round.md has the runs that these are fitted to.

// Routing is uneven, so a batch reaches about as many experts as if this share of them were equally likely.
constexpr double kReachedShare = 0.9;
// The slowest of a team takes this much longer than the mean, for each doubling of the team.
constexpr double kStraggling = 0.1;
// Groups of streams reach a team out of time and uneven, and wait for its round.
constexpr double kWaitBetweenStages = 0.3;
// For one thread to encrypt and write a message, or to read and decrypt one.
constexpr double kMessageUs = 15;
constexpr double kMessageBytesPerUs = 1500;
// The last of a team's messages is later by this part of their spread, for each doubling of the team.
constexpr double kSpreadWait = 0.25;
// The slowest 1% of rounds with the same rows, over the mean.
constexpr double kSlowRound = 1.05;
// Batches that go round by themselves meet, and wait for each other.
constexpr double kCrowding = 0.25;
// The standard deviations that 1% of the cases exceed.
constexpr double kRareDeviations = 2.33;
// Of a shard in step.
constexpr double kMostHolders = 3;

// As in engine/runner/round_plan.cc: the most rows of a prompt in a round, and a runner's part in a crew.
constexpr double kRowsAlone = 72;
constexpr double kRowsOfACrew = 144;
constexpr double kRowsOfAPart = 18;

// Some of a group's workers. No time below rises if one of them gets more cores.
struct Workers {
  double count = 0;
  double cores = 0;
  double least_cores = 0;
  uint64_t least_memory = 0;

  double mean_cores() const { return cores / count; }
};

// How the workers go through a round.
struct Way {
  bool is_in_step = true;  // or else each worker has all the experts, and takes its own batch
  uint32_t micro_batches = 1;
  bool has_crews = false;
};

struct Time {
  double total_us = 0;
  double wire_us = 0;  // that nothing hides
};

// The count that only 1% of the cases exceed.
double rare_count(double mean, double deviations) {
  return mean < 0.01 ? 0 : std::max(1.0, mean + deviations * std::sqrt(mean));
}

// The longer of two times that overlap, and up to 9% more where they are close.
double overlapped_us(double a, double b) { return std::pow(std::pow(a, 8) + std::pow(b, 8), 1.0 / 8); }

class Stages {
 public:
  Stages(const ClusterConfig& config, GroupId group, const ModelConfig& model, const Layout& layout)
      : config_(config),
        model_(model),
        layout_(layout),
        layer_(config.settings, model),
        coordinators_(config.coordinators(group)),
        stages_(layout.spans.size()),
        prompt_(planned_prompt_rows(config.settings, model)),
        piece_(prompt_ / std::ceil(prompt_ / prompt_rows_in_a_pass(model))) {}

  // Runners choose their way by their measurements, so this takes the quickest.
  Prediction predict(const Workers& workers, double streams) const {
    std::vector<Way> ways;
    if (may_go_alone(workers, streams)) ways.push_back({.is_in_step = false});
    if (layout_.in_step) ways.push_back({});
    const bool has_company = layout_.in_step && runners_of(workers).count > 1;
    if (has_company && streams > 1) ways.push_back({.micro_batches = 2});
    if (has_company && runners_draw()) ways.push_back({.has_crews = true});
    std::vector<Prediction> predictions;
    predictions.reserve(ways.size());
    for (const Way& way : ways) predictions.push_back(predict(workers, streams, way));
    return std::ranges::min(predictions, {}, &Prediction::token_us);
  }

 private:
  // A round may have no slice of a prompt, or several.
  Prediction predict(const Workers& workers, double streams, const Way& way) const {
    const double slice = slice_rows(workers, way);
    // Those that hold a stream up: all of its team's, or the ones on its route.
    const double routes = way.is_in_step ? 1 : std::max(1.0, workers.count / stages_);
    const double slices = (streams - 1) * kMachineCosts.prompt_rows / slice / routes;
    const auto round_with = [&](double count) { return round(workers, streams, way, slice, count); };
    // Prompts begin at an even pace, but meet on a route by chance.
    const double share_with_any = way.is_in_step ? std::min(slices, 1.0) : -std::expm1(-slices);
    const Time bare = round_with(0);
    const Time busy = round_with(slices > 0 ? slices / share_with_any : 1);
    const double token_us = std::lerp(bare.total_us, busy.total_us, share_with_any);
    const double wire_us = std::lerp(bare.wire_us, busy.wire_us, share_with_any);
    const double hubs_us = head_at_hubs_us(streams);

    const double rare_us = round_with(rare_count(slices, way.is_in_step ? 1 : kRareDeviations)).total_us;
    return {.token_us = token_us,
            .slow_token_us = kSlowRound * std::max(rare_us, token_us),
            .first_token_us = streams > 1 ? token_us / stages_ + prompt_us(slice, busy.total_us)
                                          : lone_prompt_us(workers, way),
            .wire_us = wire_us,
            .link_bytes_per_token =
                model_.layers *
                    ((way.is_in_step ? exchanged_bytes(team_of(workers)) : 0) + cache_row_bytes(model_)) +
                hops() * hidden_bytes(model_),
            .micro_batches = way.micro_batches,
            .bottleneck = bottleneck(wire_us, hubs_us, token_us - wire_us - hubs_us)};
  }

  // Its slices follow each other through the stages.
  double prompt_us(double slice, double round_us) const {
    return round_us * (std::round(prompt_ / slice) + stages_ - 1) / stages_;
  }

  // With no stream to hold up, it goes in whole pieces.
  double lone_prompt_us(const Workers& workers, const Way& way) const {
    double round_us = round(workers, 0, way, piece_, 1).total_us;
    if (way.is_in_step && runners_draw())
      round_us = std::min(round_us, round(workers, 0, {.has_crews = true}, piece_, 1).total_us);
    return prompt_us(piece_, round_us);
  }

  // Lockstep runners cut a piece into equal slices.
  double slice_rows(const Workers& workers, const Way& way) const {
    if (!layout_.in_step) return piece_;
    const double most =
        way.has_crews ? std::min(kRowsOfACrew, 2 * kRowsOfAPart * team_of(workers)) : kRowsAlone;
    return piece_ / std::ceil(piece_ / most);
  }

  // Through all the stages and the head, with so many slices of prompts.
  Time round(const Workers& workers, double streams, const Way& way, double slice, double slices) const {
    const Time layer = way.is_in_step ? in_step(workers, streams, way, slice, slices)
                                      : Time{alone_us(workers, streams, slice, slices)};
    const double hops_us = hops() / 2 * round_trip_us();
    const double waiting = layout_.in_step && stages_ > 1 && streams > 1 ? 1 + kWaitBetweenStages : 1;
    return {waiting * (model_.layers * layer.total_us + hops_us + head_at_workers_us(workers, streams)) +
                head_at_hubs_us(streams),
            model_.layers * layer.wire_us + hops_us};
  }

  double round_trip_us() const { return config_.rtt_ms * 1000 + config_.settings.network_round_trip_us; }
  // For calls and replies. The delay that `rtt_ms` adds is the same for every message.
  double trip_us(double team) const {
    const Settings& settings = config_.settings;
    return config_.rtt_ms * 1000 +
           exchange_us(settings.network_round_trip_us, settings.network_spread_us, team);
  }
  bool runs_at_hubs() const { return layout_.kind == LayoutKind::kPerLayer; }
  bool runners_draw() const { return !runs_at_hubs() && stages_ == 1; }
  // Between nodes, outside the layers' exchanges.
  double hops() const {
    return runs_at_hubs() || runners_draw() ? 0 : stages_ + 1 + 2 * head_round_trips(layout_);
  }
  double team_of(const Workers& workers) const { return std::max(1.0, std::floor(workers.count / stages_)); }
  static double slowest_of(double team) { return 1 + kStraggling * std::log2(std::max(1.0, team)); }

  // Of one stage.
  Workers runners_of(const Workers& workers) const {
    if (!runs_at_hubs())
      return {team_of(workers), team_of(workers) * workers.mean_cores(), workers.least_cores};
    const double least =
        cores_of(*std::ranges::min(coordinators_, {}, [](auto* it) { return cores_of(*it); }));
    return {1.0 * coordinators_.size(), coordinators_.size() * least, least};
  }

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

  bool may_go_alone(const Workers& workers, double streams) const {
    if (layout_.kind != LayoutKind::kMixed) return !runs_at_hubs();
    const double stage_bytes = layout_.spans.front().layer_count *
                               (LayerWeights::bytes_for(model_) + model_.experts * expert_read_bytes(model_));
    const double team = team_of(workers);
    if (team > kMostHolders || workers.least_memory < stage_bytes) return false;
    // Runners that could go alone do so only if sharing would save less than an exchange takes.
    const double rows = std::max(1.0, streams / workers.count);
    const double passed_on = rows * model_.experts_per_token * (1 - 1 / team);
    return team == 1 || layer_.experts_us(reads_saved_by_sharing(model_, rows, team), passed_on,
                                          workers.mean_cores()) < trip_us(team);
  }

  // A worker that has all the experts takes `rows` through a layer by itself.
  double pass_us(BatchRows rows, double cores) const {
    return layer_.attention_us(rows, cores) + layer_.shared_expert_us(rows.all(), cores) +
           layer_.experts_us(experts_reached(model_, rows.all()), rows.all() * model_.experts_per_token,
                             cores);
  }

  // A worker's spans take turns. A slice holds up the whole of its route, since the batches behind it wait.
  double alone_us(const Workers& workers, double streams, double slice, double slices) const {
    const double own = std::max(std::min(streams, 1.0), streams * unevenness(workers) / workers.count);
    const double turns = std::clamp(own, 1.0, spans_of_a_worker(workers));
    const BatchRows rows{own, slice * std::max(std::min(slices, 1.0), slices / stages_)};
    const double crowding = kCrowding * std::clamp((streams - 1) / workers.count, 0.0, 1.0) *
                            (1 - experts_reached(model_, own) / model_.experts);
    return (1 + crowding) * turns * pass_us(rows / turns, workers.mean_cores());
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

  // For a batch, at the owner that has most to read.
  double owners_us(const Workers& workers, double rows) const {
    const double team = team_of(workers);
    const double experts = experts_reached(model_, rows);
    // Owners have equal shares of all the experts, but not of those that a small batch reaches.
    const double unlucky = std::sqrt(experts / team * (1 - experts / model_.experts) * 2 * std::log(team));
    return layer_.experts_us(std::ceil(experts / team + unlucky), rows * model_.experts_per_token / team,
                             workers.mean_cores());
  }

  // A layer is a chain: the last runner's attention, the calls, the last owner's experts, and the replies.
  Time in_step(const Workers& workers, double streams, const Way& way, double slice, double slices) const {
    const Workers runners = runners_of(workers);
    const double team = team_of(workers);
    const double decoding = std::max(std::min(streams, 1.0), streams * unevenness(workers) / stages_);
    const double slices_here = std::max(std::min(slices, 1.0), slices / stages_);
    const double rows = decoding + slice * slices_here;
    // The busiest runner has a slice or, in a crew, a part of each.
    const double crew = way.has_crews ? std::min(runners.count, std::ceil(slice / kRowsOfAPart)) : 1;
    const double own_prompt =
        slice / crew * std::max(std::min(slices, 1.0), slices_here * crew / runners.count);
    const BatchRows own{std::ceil(decoding / runners.count), own_prompt};
    // Rows are shared out by speed, but each runner reads all the dense weights.
    const auto attention_us = [&](BatchRows some) {
      return std::max(layer_.attention_us(some, runners.mean_cores()),
                      layer_.attention_us({}, runners.least_cores));
    };
    const double last_runner = slowest_of(std::min(runners.count, rows));
    const double last_owner = slowest_of(std::min(team, rows * model_.experts_per_token));
    const double shared_us = layer_.shared_expert_us(own.all(), runners.mean_cores());

    // A call and a reply go each way between any two, and the threads share the links.
    const double bytes = own.all() * exchanged_bytes(team);
    const double peers =
        std::min(runners.count, rows) + std::min(team, own.all() * model_.experts_per_token) - 2;
    const double messages_us =
        (2 * kMessageUs * peers + 2 * bytes / kMessageBytesPerUs) / std::min(workers.least_cores, team);
    // The links' rate is that of all workers sending at once. A single one's burst goes quicker.
    const double sending_us =
        rows / runners.count * exchanged_bytes(team) / (config_.settings.network_mbit_s / 8.0);

    if (way.micro_batches == 1) {
      // A crew first passes its keys and values round. The shared expert is computed while the calls travel.
      const double crew_us = way.has_crews && slices > 0 ? trip_us(team) / 2 : 0;
      const double idle_us = crew_us + std::max(0.0, trip_us(team) + sending_us - shared_us);
      return {last_runner * attention_us(own) + shared_us + messages_us +
                  last_owner * owners_us(workers, rows) + idle_us,
              idle_us};
    }
    // One micro-batch has the slices and the other most streams. A layer takes a worker's time for both, or
    // its link's, or the chain of one.
    const double half_us = owners_us(workers, rows / 2);
    const double work_us = attention_us(own) + shared_us + messages_us + 2 * half_us;
    const double chain_us =
        last_runner * std::max(attention_us({own.decoding, 0}), attention_us({0, own.prompt})) +
        messages_us / 2 + last_owner * half_us + trip_us(team) + sending_us / 2;
    const double total_us = overlapped_us(overlapped_us(work_us, sending_us), chain_us);
    return {total_us, total_us - work_us};
  }

  // A runner that draws reads the whole head. A split one is read once for each batch.
  double head_at_workers_us(const Workers& workers, double streams) const {
    const double rows = std::ceil(std::max(streams, 1.0) / workers.count);
    if (runners_draw() && !layout_.in_step) return layer_.head_us(1, rows, workers.mean_cores());
    if (runners_draw()) {
      return slowest_of(std::min(streams, workers.count)) *
             std::max(layer_.head_us(1, rows, workers.mean_cores()),
                      layer_.head_us(1, 0, workers.least_cores));
    }
    if (!layout_.splits_head) return 0;
    const double batches = std::clamp(streams, 1.0, stages_);
    const double sharers = stages_ / spans_of_a_worker(workers);
    return batches * layer_.head_us(1 / sharers, rows * sharers / batches, workers.mean_cores());
  }

  // A hub lane draws its share of a batch's tokens on one thread.
  double head_at_hubs_us(double streams) const {
    if (runners_draw()) return 0;
    const double hubs = 1.0 * coordinators_.size() * hub_lanes_for(config_.settings, layout_.kind, model_);
    return layer_.head_us(layout_.splits_head ? 0 : 1, std::ceil(streams / stages_ / hubs), 1);
  }

  const ClusterConfig& config_;
  const ModelConfig& model_;
  const Layout& layout_;
  const LayerCosts layer_;
  const std::vector<const NodeConfig*> coordinators_;
  const double stages_;
  const double prompt_;  // rows
  const double piece_;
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
    bytes += need.min_copies * (is_on_every_worker ? need.cache_bytes : need.bytes());
    experts += need.min_copies * need.experts;
    fewest = std::max<size_t>(fewest, need.min_copies);
  }
  const double own_bytes = needs.front().team ? needs.front().weight_bytes : 0;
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
  return round_trip_us +
         (round_trip_us * kMachineCosts.fan_out_wait + spread_us * kSpreadWait) * std::log2(team);
}

// A slow worker can hold a whole team up, and so can too many. So this tries the quickest few, then one more,
// and so on. The best number at the planned load then counts for every load.
Prediction predict_in_stages(const ClusterConfig& config, const ModelConfig& model, const Layout& layout,
                             const std::vector<WorkerSeat>& seats, uint32_t streams) {
  const Stages stages(config, config.find(seats.front().node)->group, model, layout);
  const std::vector<WorkerSeat> sorted = by_speed(config, seats);
  const size_t fewest = fewest_that_hold(part_needs(layout, model, config.settings), sorted);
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
