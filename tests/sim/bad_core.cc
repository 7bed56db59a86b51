#include "sim/bad_core.h"

#include "base/probe.h"
#include "protocol/permits.h"
#include "support/spoil_row.h"

namespace moehub {
namespace {

// In which it spoils something. Each has several samples.
constexpr uint32_t kMostBursts = 100;
constexpr uint32_t kMostIdleBursts = 10;

std::vector<SampleKind> kinds_of_work(const Layout& layout) {
  std::vector kinds{SampleKind::kLayer};
  if (!layout.shards.empty()) kinds.push_back(SampleKind::kExperts);
  if (runners_draw(layout)) kinds.push_back(SampleKind::kDraw);
  if (layout.splits_head && !runners_draw(layout)) kinds.push_back(SampleKind::kLogits);
  return kinds;
}

}  // namespace

BadCore::BadCore(SimCluster& cluster, bool is_there)
    : cluster_(cluster), dice_(is_there ? cluster.dice.bits() : 0) {
  cluster.observers.emplace_back([this](Address, const Envelope& envelope) { on_sent(envelope); });
  if (!is_there) return;
  const Layout& layout = cluster.scenario.layout;
  const std::vector<SampleKind> kinds = kinds_of_work(layout);
  kind_ = dice_.pick(kinds);
  one_in_ = dice_.pick({0, 1, 3});
  const bool is_at_a_hub = layout.kind == LayoutKind::kPerLayer && kind_ == SampleKind::kLayer;
  std::vector<SimNode*> candidates = is_at_a_hub ? cluster.coordinators : cluster.workers_of(kHomeGroup);
  // Another group may claim it.
  std::erase_if(candidates, [&](const SimNode* it) { return cluster.scenario.config.find(it->name)->spare; });
  node_ = dice_.pick(candidates);
  cluster.note("{} spoils work of kind {}, one batch in {}", node_->name, static_cast<int>(kind_), one_in_);
  cluster.has_spoiled_rows = true;
  cluster.miscompute = [](TokenMade&) {};
  node_->tampering = [this](SampleKind kind, uint32_t batches, size_t rows, const auto& output_of) {
    if (kind == kind_ && !is_mended_) spoil(batches, rows, output_of);
  };
  node_->convictions.stop = [this](const Conviction&) {
    if (!std::exchange(is_stopped_, true)) cluster_.network.after(0, [this] { replace_the_machine(); });
  };
}

void BadCore::spoil(uint32_t batches, size_t rows, const std::function<ByteView(size_t)>& output_of) {
  if (one_in_ > 0 && dice_.between(1, one_in_) > batches) return;
  MOEHUB_PROBE("fault.batch_spoiled");
  has_spoiled_ = true;
  const size_t only = dice_.between(0, rows - 1);
  for (size_t row = 0; row < rows; ++row) {
    if (one_in_ == 0 || row == only) spoil_row(kind_, output_of(row), one_in_ == 0 ? 0 : dice_.bits());
  }
}

// It comes back with the disk that it had.
void BadCore::replace_the_machine() {
  MOEHUB_PROBE("sim.bad_core_stopped");
  cluster_.crash(*node_);
  is_mended_ = true;
  cluster_.network.after(dice_.duration(kMillisecond, kSecond), [this] { cluster_.start(*node_); });
}

void BadCore::on_sent(const Envelope& envelope) {
  const NodeId from = envelope.from.node();
  envelope.handle<Confession>([&](const Confession& confession) {
    if (!node_ || (node_->id != from && node_->id != confession.rival))
      cluster_.violation(fmt::format("audit: {} is sound, but was blamed", cluster_.node(from).name));
    is_disputed_ |= confession.rival != 0;
  });
  if (!is_stopped_) return;
  envelope.handle<StartStream>([&](const StartStream& start) {
    const SimNode& host = cluster_.node(from);
    if (host.group != kHomeGroup || start.id.group() != kHomeGroup || !cluster_.neighbours.empty() ||
        CacheEra::after({host.convictions.saved}).number == 0)
      return;
    const auto& samples = cluster_.workload.samples();
    const std::vector<Token>& right =
        std::ranges::find(samples, start.generation, &Workload::Sample::generation)->answer.tokens;
    is_wrong_[{start.id, start.driver}] =
        std::ranges::mismatch(start.tokens, right).in1 != start.tokens.end();
  });
  envelope.handle<TokensMade>([&](const TokensMade& made) {
    for (const TokenMade& token : made.tokens) {
      const auto start = is_wrong_.find({token.id, token.driver});
      if (start == is_wrong_.end() || start->second == (token.finish == Finish::kDiverged)) continue;
      cluster_.violation(
          fmt::format("audit: stream {} {}", token.id.to_string(),
                      start->second ? "went on after a wrong token" : "diverged though right"));
    }
  });
}

// Some other running node has each of its parts.
bool BadCore::has_witnesses() const {
  const auto runs = [](const SimNode* node) { return !!node->process; };
  if (!runs(node_)) return false;
  if (node_->is_coordinator) return std::ranges::count_if(cluster_.coordinators, runs) > 1;
  for (PartId part = 0; part < cluster_.scenario.layout.part_count(); ++part) {
    const auto has_it = [&](const SimNode* node) {
      return runs(node) && node->process->worker->holdings().holds(part) &&
             node->process->worker->agent().group() == kHomeGroup;
    };
    if (has_it(node_) && std::ranges::count_if(cluster_.workers, has_it) == 1) return false;
  }
  return true;
}

bool BadCore::is_known_to_all() const {
  return std::ranges::all_of(cluster_.coordinators, [](const SimNode* node) {
    return !node->process || CacheEra::after({node->convictions.saved}).number != 0;
  });
}

void BadCore::demand_conviction(const std::function<void()>& run_burst) {
  if (!node_) return;
  uint32_t bursts = 0;
  for (uint32_t idle = 0; !is_stopped_ && !is_disputed_ && idle < kMostIdleBursts;) {
    has_spoiled_ = false;
    run_burst();
    ++(has_spoiled_ && has_witnesses() ? bursts : idle);
    if (bursts > kMostBursts) return cluster_.violation(fmt::format("audit: {} was not found", node_->name));
  }
  is_mended_ = true;
  if (is_disputed_) MOEHUB_PROBE("sim.bad_core_disputed");
  if (!is_stopped_) return;
  if (!cluster_.network.run_until([this] { return is_known_to_all(); }, 10 * kSecond))
    return cluster_.violation("audit: a coordinator has not heard of a conviction");
  // From here on every new stream must be right, whatever blocks it finds.
  cluster_.has_spoiled_rows = false;
  for (uint32_t more = 0; more < 3; ++more) run_burst();
}

}  // namespace moehub
