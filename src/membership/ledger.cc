#include "membership/ledger.h"

#include <algorithm>
#include <array>

namespace moehub {
namespace {

constexpr double kRecentUs = 3 * kSecond;
// Longer, because a part takes a while to move.
constexpr double kPartLoadUs = 15 * kSecond;

constexpr std::array kHubCounters{
    &HubReport::tokens,         &HubReport::prompt_tokens, &HubReport::reused_prompt_tokens,
    &HubReport::replays,        &HubReport::timed_steps,   &HubReport::step_us,
    &HubReport::sample_us,      &HubReport::paced_us,      &HubReport::guessed_tokens,
    &HubReport::accepted_tokens};
constexpr std::array kRunnerCounters{&RunnerTimes::steps, &RunnerTimes::hedged_steps, &RunnerTimes::queue_us,
                                     &RunnerTimes::compute_us};

uint64_t gain(uint64_t now, uint64_t before) { return now > before ? now - before : 0; }

// Only the hub's clock sees a whole step, so no runner's account can make the parts add up to more.
uint64_t take(uint64_t claimed, uint64_t& left) {
  const uint64_t taken = std::min(claimed, left);
  left -= taken;
  return taken;
}

// The entry with this key, or a blank one.
template <typename Entry, typename Key>
Entry entry_with(const std::vector<Entry>& entries, Key Entry::* field, Key key) {
  const auto found = std::ranges::find(entries, key, field);
  return found == entries.end() ? Entry{} : *found;
}

}  // namespace

void add_hub_report(const HubReport& lane, HubReport& sum) {
  sum.running_streams += lane.running_streams;
  sum.waiting_streams += lane.waiting_streams;
  for (const auto counter : kHubCounters) sum.*counter += lane.*counter;
  for (const RunnerTimes& runner : lane.runners) {
    auto found = std::ranges::find(sum.runners, runner.node, &RunnerTimes::node);
    RunnerTimes& total = found != sum.runners.end()
                             ? *found
                             : sum.runners.emplace_back(RunnerTimes{.node = runner.node, .avoided = true});
    for (const auto counter : kRunnerCounters) total.*counter += runner.*counter;
    total.avoided &= runner.avoided;
  }
}

Ledger::Ledger(const Layout& layout) : part_loads_(layout.part_count()) {
  totals_.spans.resize(layout.spans.size());
  history_.push_back(totals_);
}

void Ledger::record(const Member& member, const GroupView& view) {
  const NodeReport& now = member.report;
  const auto [entry, first] = previous_.try_emplace(member.id);
  NodeReport& before = entry->second;
  if (before.boot != now.boot) before = {};
  // What a node did before we first heard from it belongs to no interval that a client could measure.
  if (first && member.id != view.self().id) before = now;

  totals_.link_bytes += gain(now.link_bytes, before.link_bytes);
  totals_.timed_saves += gain(now.coordinator.timed_saves, before.coordinator.timed_saves);
  totals_.save_us += gain(now.coordinator.save_us, before.coordinator.save_us);
  for (const auto counter : kHubCounters)
    totals_.hubs.*counter += gain(now.hubs.*counter, before.hubs.*counter);
  record_runners(now.hubs, before.hubs, view);
  for (const PartUse& use : now.worker.load.parts) {
    const double busy_us =
        gain(use.busy_us, entry_with(before.worker.load.parts, &PartUse::part, use.part).busy_us);
    recent_[member.id].busy_us += busy_us;
    if (use.part < part_loads_.size()) part_loads_[use.part] += busy_us * member.config.speed;
  }
  before = now;
}

void Ledger::record_runners(const HubReport& now, const HubReport& before, const GroupView& view) {
  uint64_t wire_us = gain(now.step_us, before.step_us);
  for (RunnerTimes runner : now.runners) {
    const RunnerTimes earlier = entry_with(before.runners, &RunnerTimes::node, runner.node);
    for (const auto counter : kRunnerCounters) runner.*counter = gain(runner.*counter, earlier.*counter);
    totals_.hedged_steps += runner.hedged_steps;
    Recent& recent = recent_[runner.node];
    recent.verdicts += 1;
    recent.avoided += runner.avoided;
    recent.steps += runner.steps;
    recent.hedged_steps += runner.hedged_steps;
    recent.step_us += runner.queue_us + runner.compute_us;

    const Member* member = view.find(runner.node);
    if (!member) continue;
    // Hubs time runners, not spans, so a runner of several has its time shared among them.
    std::vector<PartId> spans = member->is_worker() ? member->report.worker.loaded : std::vector<PartId>{0};
    std::erase_if(spans, [&](PartId part) { return !view.layout().is_span(part); });
    for (const PartId span : spans) {
      totals_.spans[span].steps += runner.steps / spans.size();
      totals_.spans[span].compute_us += take(runner.compute_us / spans.size(), wire_us);
      totals_.spans[span].queue_us += take(runner.queue_us / spans.size(), wire_us);
    }
  }
  totals_.wire_us += wire_us;
}

void Ledger::fade(Micros elapsed) {
  history_.push_back(totals_);
  if (history_.size() > kTokenTimeWindow / kRollCallInterval) history_.pop_front();
  const double kept = kRecentUs / (kRecentUs + elapsed);
  recent_us_ = (recent_us_ + elapsed) * kept;
  for (auto& [node, recent] : recent_) {
    for (double* sum : {&recent.busy_us, &recent.steps, &recent.hedged_steps, &recent.step_us,
                        &recent.verdicts, &recent.avoided}) {
      *sum *= kept;
    }
  }
  for (double& load : part_loads_) load *= kPartLoadUs / (kPartLoadUs + elapsed);
}

Micros Ledger::mean_gap() const {
  const HubReport& now = totals_.hubs;
  const HubReport& earlier = earlier_totals().hubs;
  const auto gaps_us = [](const HubReport& hubs) { return hubs.step_us + hubs.sample_us + hubs.paced_us; };
  const uint64_t steps = now.timed_steps - earlier.timed_steps;
  return steps == 0 ? 0 : (gaps_us(now) - gaps_us(earlier)) / steps;
}

Ledger::Recent Ledger::recent(NodeId node) const {
  const auto found = recent_.find(node);
  return found == recent_.end() ? Recent{} : found->second;
}

double Ledger::busy_share(NodeId node) const {
  return std::min(1.0, recent(node).busy_us / std::max<double>(recent_us_, kRollCallInterval));
}

}  // namespace moehub
