#include "sim/bad_core.h"

#include "base/probe.h"
#include "protocol/permits.h"
#include "support/spoil_row.h"

namespace moehub {
namespace {

// In which it spoils something. Each has several samples.
constexpr uint32_t kMostBursts = 100;
constexpr uint32_t kMostIdleBursts = 10;
// So that some computations come through and others do not.
constexpr uint32_t kRarely = 60;
constexpr Micros kNewsLimit = 10 * kSecond;
// Of a stream once the cores are mended: one that was spoiled and two that agree, for each of two drivers.
constexpr size_t kMostComputations = 6;

struct Work {
  SampleKind kind = SampleKind::kLayer;
  bool is_a_hubs = false;
};

// A crew's rows and long ones are too rare here, so only the tests of real processes spoil those alone.
std::vector<Work> kinds_of_work(const Layout& layout, const ModelConfig& model) {
  using enum SampleKind;
  const bool hubs_run = layout.kind == LayoutKind::kPerLayer;
  std::vector<Work> kinds{
      {kLayer, hubs_run}, {kLayer, hubs_run}, {kGuessedRow, hubs_run}, {kEmbedding, true}};
  if (model.index.count > 0) kinds.push_back({kReusedSelection, hubs_run});
  if (!layout.shards.empty()) kinds.insert(kinds.end(), {{kExperts}, {kExperts}, {kSum, hubs_run}});
  if (runners_draw(layout)) {
    kinds.insert(kinds.end(), {{kDraw}, {kEmbedding}});
  } else if (layout.splits_head) {
    kinds.insert(kinds.end(), {{kLogits}, {kSliceAnswer}, {kSearch, true}});
  } else {
    kinds.push_back({kDraw, true});
  }
  return kinds;
}

}  // namespace

BadCore::BadCore(SimCluster& cluster, bool is_there)
    : cluster_(cluster), dice_(is_there ? cluster.dice.bits() : 0) {
  cluster.observers.emplace_back(std::bind_front(&BadCore::on_sent, this));
  if (!is_there) return;
  cluster.has_spoiled_rows = true;
  cluster.miscompute = [](TokenMade&) {};
  const Layout& layout = cluster.scenario.layout;
  const bool has_layers_at_hubs = layout.kind == LayoutKind::kPerLayer;
  const std::vector<Work> kinds = kinds_of_work(layout, cluster.workload.model());
  const Work work = dice_.pick(kinds);
  SimNode& first = *dice_.pick(work.is_a_hubs ? cluster.coordinators : cluster.workers);
  add_core({.node = first, .kind = work.kind, .one_in = dice_.pick({0U, 1U, 3U})});
  if (!dice_.one_in(3)) return;
  std::vector<SimNode*> others = cluster.workers_of(first.group);
  std::erase(others, &first);
  const bool spoils_experts = has_layers_at_hubs || (!layout.shards.empty() && dice_.one_in(2));
  add_core({.node = *dice_.pick(others),
            .kind = spoils_experts ? SampleKind::kExperts : SampleKind::kLayer,
            .one_in = dice_.pick({3U, kRarely}),
            .never_errs_alike = true,
            .awaits_a_conviction = !dice_.one_in(3)});
}

void BadCore::add_core(Core added) {
  Core& core = cores_.emplace_back(added);
  cluster_.note("{} spoils work of kind {}, one batch in {}", core.node.name, static_cast<int>(core.kind),
                core.one_in);
  core.node.tampering = [this, &core](SampleKind kind, uint32_t batches, size_t rows, const auto& output_of) {
    if (kind == core.kind && !core.is_mended && (!core.awaits_a_conviction || !era_began_at_.empty()))
      spoil(core, batches, rows, output_of);
  };
  core.node.convictions.stop = [this, &core](const Conviction&) {
    if (!std::exchange(core.is_stopped, true))
      cluster_.network.after(0, [this, &core] { replace_the_machine(core); });
  };
}

void BadCore::spoil(Core& core, uint32_t batches, size_t rows,
                    const std::function<ByteView(size_t)>& output_of) {
  if (core.one_in > 0 && dice_.between(1, core.one_in) > batches) return;
  MOEHUB_PROBE("fault.batch_spoiled");
  if (!core.has_confessed()) core.spoiled_at = cluster_.network.now();
  if (core.one_in == 0) {
    for (size_t row = 0; row < rows; ++row) spoil_row(core.kind, output_of(row), 0);
    return;
  }
  const ByteView output = output_of(dice_.between(0, rows - 1));
  for (int flips = core.never_errs_alike ? 15 : 1; flips > 0; --flips)
    spoil_row(core.kind, output, dice_.bits());
}

// It comes back with the disk that it had.
void BadCore::replace_the_machine(Core& core) {
  MOEHUB_PROBE("sim.bad_core_stopped");
  cluster_.crash(core.node);
  core.is_mended = true;
  cluster_.network.after(dice_.duration(kMillisecond, kSecond), [this, &core] { cluster_.start(core.node); });
}

void BadCore::on_sent(Address to, const Envelope& envelope) {
  const NodeId from = envelope.from.node();
  envelope.handle<Confession>([&](const Confession& confession) { on_confession(from, confession); });
  if (cores_.empty()) return;
  envelope.handle<Convictions>([&](const Convictions& told) {
    const uint64_t number = CacheEra::after(told.all).number;
    if (to.lane() != kFirstHubLane || number == eras_[from]) return;
    eras_[from] = number;
    era_began_at_.try_emplace(number, cluster_.network.now());
  });
  envelope.handle<StartStream>([&](const StartStream& order) { on_start(from, order); });
  envelope.handle<TokensMade>([&](const TokensMade& made) {
    for (const TokenMade& token : made.tokens) on_token(token);
  });
  envelope.handle<BatchDone>([&](const BatchDone& done) {
    for (size_t index = 0; index < done.steps.size(); ++index) {
      on_step(done.steps[index]);
      note_drawn(done.steps[index],
                 done.hidden.size() / done.steps.size() / hidden_bytes(cluster_.workload.model()),
                 done.guesses.empty() ? 0 : done.guesses[index].tokens.size());
    }
  });
}

void BadCore::on_confession(NodeId from, const Confession& confession) {
  bool is_deserved = false;
  for (Core& core : cores_) {
    if (core.spoiled_at < 0 || (core.node.id != from && core.node.id != confession.rival)) continue;
    is_deserved = true;
    if (confession.rival == 0) core.confessed_in_start = core.node.starts;
  }
  if (!is_deserved)
    cluster_.violation(fmt::format("audit: {} is sound, but was blamed", cluster_.node(from).name));
}

void BadCore::on_start(NodeId host, const StartStream& order) {
  const auto& samples = cluster_.workload.samples();
  const std::vector<Token>& right =
      std::ranges::find(samples, order.generation, &Workload::Sample::generation)->answer.tokens;
  if (eras_[host] != 0 && !order.tokens.empty())
    cluster_.note("{} starts {} after {} tokens, as driver {}", cluster_.node(host).name,
                  order.id.to_string(), order.tokens.size(), order.driver);
  const size_t prompt = order.generation.prompt.size();
  const auto wrong = std::ranges::mismatch(order.tokens, right).in1;
  starts_[{order.id, order.driver}] = {
      &right, prompt + order.tokens.size(),
      wrong == order.tokens.end() ? std::nullopt : std::optional(prompt + (wrong - order.tokens.begin())),
      eras_[host]};
}

void BadCore::on_token(const TokenMade& made) {
  const Start& start = starts_.at({made.id, made.driver});
  const bool is_ended = made.finish == Finish::kDiverged;
  has_made_a_wrong_token_ |=
      !is_ended && (made.index >= start.right->size() || made.token != (*start.right)[made.index]);
  if (start.wrong_position.has_value() == is_ended) return;
  if (is_ended) {
    // Two computations agree on a wrong result only if a core repeats its error.
    const auto may_have_misled = [&](const Core& core) {
      return !core.never_errs_alike && core.spoiled_at >= era_began_at_.at(start.era);
    };
    if (start.era == 0 || std::ranges::none_of(cores_, may_have_misled))
      cluster_.violation(fmt::format("audit: stream {} diverged though right", made.id.to_string()));
    return;
  }
  if (start.era == 0) return;
  // A core that is not found yet makes wrong tokens, in a check too. But that very token must have been drawn
  // in this era, while a core was spoiling.
  const auto has_spoiled = [&](const Core& core) { return core.spoiled_at >= era_began_at_.at(start.era); };
  if (std::ranges::none_of(cores_, has_spoiled) ||
      !drawn_.contains({made.id, start.era, *start.wrong_position}))
    cluster_.violation(fmt::format("audit: stream {} went on after a wrong token", made.id.to_string()));
}

void BadCore::on_step(const Step& step) {
  const auto start = starts_.find({step.id, step.stamp.driver});
  const uint32_t end = step.position + step.count;
  if (start == starts_.end() || start->second.era == 0 || end >= start->second.saved_until) return;
  auto& computations = computations_[step.id];
  uint32_t& furthest = computations[{step.stamp.driver, step.generation_hash}];
  const bool is_furthest_yet =
      std::ranges::all_of(computations, [end](const auto& it) { return it.second < end; });
  if (is_furthest_yet || (end > furthest && computations.size() <= kMostComputations))
    check_progress_at_ = cluster_.network.now();
  furthest = std::max(furthest, end);
}

// Each row that comes back gives the token after it.
void BadCore::note_drawn(const Step& step, size_t rows, size_t guessed) {
  const auto start = starts_.find({step.id, step.stamp.driver});
  const size_t end = step.position + step.count;
  for (size_t position = end + 1 - rows; start != starts_.end() && position <= end + guessed; ++position)
    drawn_.emplace(step.id, start->second.era, position);
}

// Of any of its parts, among the running nodes of its group. It counts itself.
size_t BadCore::fewest_holders(const SimNode& node) const {
  const auto runs = [](const SimNode* it) { return !!it->process; };
  if (!runs(&node)) return 0;
  if (node.is_coordinator) return std::ranges::count_if(cluster_.coordinators, runs);
  size_t fewest = cluster_.workers.size();
  for (PartId part = 0; part < cluster_.scenario.layout.part_count(); ++part) {
    const auto has_it = [&](const SimNode* it) {
      return runs(it) && it->process->worker->holdings().holds(part) &&
             it->process->worker->agent().group() == node.process->worker->agent().group();
    };
    if (has_it(&node)) fewest = std::min<size_t>(fewest, std::ranges::count_if(cluster_.workers, has_it));
  }
  return fewest;
}

bool BadCore::is_known_to_all() const {
  return std::ranges::all_of(cluster_.nodes, [&](const SimNode& node) {
    const auto knows_of = [&](const Core& core) {
      return !core.is_stopped || std::ranges::any_of(node.convictions.saved, [&](const Conviction& it) {
        return it.node == core.node.id && it.is_proved();
      });
    };
    return !node.is_coordinator || !node.process || std::ranges::all_of(cores_, knows_of);
  });
}

void BadCore::await_finding(Core& core, const std::function<void()>& run_burst) {
  // Only another holder can tell a steady fault.
  const auto can_be_found = [&] { return core.one_in != 0 || fewest_holders(core.node) > 1; };
  const uint32_t most_bursts = core.one_in == kRarely ? kRarely * kMostBursts : kMostBursts;
  for (uint32_t bursts = 0, idle = 0; !core.is_stopped && !core.has_confessed() && idle < kMostIdleBursts;) {
    const Micros began = cluster_.network.now();
    run_burst();
    ++(core.spoiled_at >= began && can_be_found() ? bursts : idle);
    if (bursts > most_bursts)
      return cluster_.violation(fmt::format("audit: {} was not found", core.node.name));
  }
}

void BadCore::demand_conviction(const std::function<void()>& run_burst) {
  if (cores_.empty()) return;
  SimNetwork& network = cluster_.network;
  for (Core& core : cores_) await_finding(core, run_burst);
  for (Core& core : cores_) core.is_mended = true;
  computations_.clear();
  const auto should_stop = [](const Core& core) { return core.has_confessed() && !core.is_stopped; };
  if (!network.run_until([&] { return std::ranges::none_of(cores_, should_stop); }, kNewsLimit))
    return cluster_.violation("audit: a node that has confessed did not stop");
  if (!network.run_until([this] { return is_known_to_all(); }, kNewsLimit))
    return cluster_.violation("audit: a coordinator has not heard of a conviction");
  const auto is_wiped_out = [&](const Core& core) { return core.is_stopped || core.spoiled_at < 0; };
  if (!std::ranges::all_of(cores_, is_wiped_out)) return;
  MOEHUB_PROBE("sim.spoiled_rows_given_up");
  // From here on every new stream must be right, whatever blocks it finds.
  cluster_.has_spoiled_rows = false;
  for (uint32_t more = 0; more < 3; ++more) run_burst();
}

}  // namespace moehub
