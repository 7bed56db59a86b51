#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "protocol/members.h"

namespace moehub {

// A worker's memory of its coordinators' write counters. It shows that a disk is an old snapshot while the
// peers that could tell are away. Nothing waits for it.
class CounterWitness final : public Actor {
 public:
  CounterWitness(const std::vector<NodeId>& members, const Clock& clock, Transport& transport)
      : clock_(clock), transport_(transport) {
    for (const NodeId member : members) counters_[member] = 0;
  }

  void on_message(const Envelope& envelope) override {
    envelope.handle<WriteCounter>([&](const WriteCounter& told) {
      const auto known = counters_.find(envelope.from.node());
      if (known != counters_.end()) known->second = std::max(known->second, told.counter);
    });
  }

  Micros poll() override {
    if (counters_.empty()) return kNever;
    if (clock_.now() < remind_at_) return remind_at_;
    for (const auto& [member, counter] : counters_)
      transport_.send(Address::of(member), WriteCounter{counter});
    return remind_at_ = clock_.now() + kPeriod;
  }

 private:
  // A member that starts waits a second for an absent peer, and should have heard this by then.
  static constexpr Micros kPeriod = 200 * kMillisecond;

  const Clock& clock_;
  Transport& transport_;
  std::map<NodeId, uint64_t> counters_;
  Micros remind_at_ = 0;
};

}  // namespace moehub
