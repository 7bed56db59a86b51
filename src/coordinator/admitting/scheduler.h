#pragma once

#include <array>
#include <map>
#include <vector>

#include "coordinator/admitting/admission.h"
#include "coordinator/admitting/budget.h"
#include "coordinator/awake_clock.h"
#include "coordinator/serving/stream.h"
#include "coordinator/upkeep/condition.h"

namespace moehub {

// Carries out the policy of budget.h at one coordinator: gathers the group's load, and gives Admission and
// the hubs their limits. Every member works on from the budget of the first that it hears, so that the group
// has one. Members that cannot hear each other still time the same workers. It is silent while idle.
class Scheduler {
 public:
  Scheduler(const StreamOptions& options, const Condition& condition, const AwakeClock& clock,
            Transport& transport, Admissions& admissions);

  void on_message(const Envelope& envelope);
  void on_link_down(NodeId peer) { peers_.erase(peer); }
  // True if it has set the limits anew.
  bool poll();
  Micros next_due() const;
  SchedulingState state(uint32_t queued_here) const;

 private:
  struct Peer {
    LoadNews news;
    Micros heard_at = 0;
  };

  MemberLoad own_load() const;
  void share_out(const MemberLoad& own);

  const StreamOptions& options_;
  const Condition& condition_;
  const AwakeClock& clock_;
  Transport& transport_;
  Admissions& admissions_;
  const NodeId self_;
  Policy policy_{options_.settings};
  std::vector<HubLoad> hubs_;
  std::map<NodeId, Peer> peers_;  // that have any load
  std::array<uint32_t, kLaneLimit> flex_at_lanes_{};
  SchedulingState state_;
  Micros due_ = 0;
  bool was_busy_ = false;
  bool is_settled_ = false;  // the limits are those of an idle group
};

}  // namespace moehub
