#pragma once

#include <string>

#include "membership/group_view.h"
#include "protocol/link_delays.h"

namespace moehub {

// Whether this coordinator's links hold its streams back far more than a serving peer's would. Each
// coordinator measures its own delay and tells the others, so a delay that all share marks none, and one
// that serves is always left.
class OwnLag {
 public:
  OwnLag(const GroupView& view, LinkDelays& delays) : view_(view), delays_(delays) {}

  // At each roll call. `gap_us` is the group's usual gap between tokens.
  void tick(Micros gap_us, Micros now);
  // True if the verdict has changed.
  bool judge(Micros now);
  // When the peers should be called for a fresh figure. Each time is given until it has come.
  Micros next_call() const { return next_call_; }
  void note_called() { next_call_ = kNever; }

  const std::optional<CoordinatorDelay>& delay() const { return delay_; }
  std::optional<Micros> farthest_part() const { return farthest_part_; }
  bool lags() const { return !reason_.empty(); }
  const std::string& reason() const { return reason_; }

 private:
  std::optional<Micros> own_delay(LinkDelays::Measure measure) const;
  const Member* quicker_peer(Micros now);
  std::optional<Micros> delay_to_farthest_part(LinkDelays::Measure measure) const;
  const Member* peer_near_every_part() const;

  const GroupView& view_;
  LinkDelays& delays_;
  std::optional<CoordinatorDelay> delay_;
  std::optional<Micros> farthest_part_;  // at worst
  Micros farthest_part_at_best_ = 0;
  Micros far_from_a_part_since_ = kNever;
  std::string reason_;
  Micros unfelt_us_ = 0;
  std::optional<uint32_t> judged_version_;
  Micros proof_from_ = kNever;  // an answer to an earlier call may date from before a change that all share
  Micros next_call_ = kNever;
};

}  // namespace moehub
