#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "membership/group_view.h"

namespace moehub {

// Adds a hub lane's totals to those of its coordinator.
void add_hub_report(const HubReport& lane, HubReport& sum);

// Turns the totals in nodes' reports, which start again when a node does, into counters for the group that
// only rise, and into recent rates.
class Ledger {
 public:
  static constexpr Micros kTokenTimeWindow = 5 * kSecond;

  struct SpanTimes {
    uint64_t steps = 0;
    uint64_t queue_us = 0;
    uint64_t compute_us = 0;
  };
  struct Totals {
    HubReport hubs;  // its counters only
    uint64_t hedged_steps = 0;
    uint64_t wire_us = 0;
    uint64_t link_bytes = 0;
    uint64_t timed_saves = 0;
    uint64_t save_us = 0;
    std::vector<SpanTimes> spans;
  };
  // Sums that fade over a few seconds.
  struct Recent {
    double busy_us = 0;
    double steps = 0;
    double hedged_steps = 0;
    double step_us = 0;
    double verdicts = 0;  // reports in which a hub judged it
    double avoided = 0;
  };

  explicit Ledger(const Layout& layout);

  // Call with each new report, once `view` has it.
  void record(const Member& member, const GroupView& view);
  // Call every kRollCallInterval.
  void fade(Micros elapsed);

  const Totals& totals() const { return totals_; }
  // What they were kTokenTimeWindow ago.
  const Totals& earlier_totals() const { return history_.front(); }
  // Between a stream's tokens since then; 0 if none was made.
  Micros mean_gap() const;
  Recent recent(NodeId node) const;
  double busy_share(NodeId node) const;
  // For each part: recent computing time, weighted by its holders' speed.
  const std::vector<double>& part_loads() const { return part_loads_; }

 private:
  void record_runners(const HubReport& now, const HubReport& before, const GroupView& view);

  std::map<NodeId, NodeReport> previous_;
  Totals totals_;
  std::deque<Totals> history_;  // one for each fade()
  std::map<NodeId, Recent> recent_;
  double recent_us_ = 0;
  std::vector<double> part_loads_;
};

}  // namespace moehub
