#pragma once

#include <algorithm>
#include <map>

#include "base/clock.h"
#include "protocol/roster.h"

namespace moehub {

// Every coordinator tells a runner whom it hears. One that is cut off, or has just started, hears too few, so
// a holder counts while any of them has lately listed it.
class MergedRosters {
 public:
  Roster add(NodeId coordinator, const Roster& latest, Micros now) {
    heard_[coordinator] = {latest, now};
    std::erase_if(heard_, [&](const auto& entry) { return now - entry.second.at > kLife; });
    // In the fullest one's order, which is then the same on every runner whoever spoke last.
    const auto size = [](const auto& entry) { return entry.second.roster.holders.size(); };
    Roster merged = std::ranges::max_element(heard_, {}, size)->second.roster;
    std::vector<NodeId> bad;  // in any one's opinion, or it would change with the speaker
    for (const auto& [node, heard] : heard_) {
      for (const Holder& holder : heard.roster.holders) {
        const auto known = std::ranges::find(merged.holders, holder.node, &Holder::node);
        if (known == merged.holders.end()) {
          merged.holders.push_back(holder);
        } else if (node == coordinator) {
          *known = holder;
        }
        if (holder.has_bad_links) bad.push_back(holder.node);
      }
    }
    for (Holder& holder : merged.holders) holder.has_bad_links = std::ranges::count(bad, holder.node) > 0;
    return merged;
  }

 private:
  // Five roll calls.
  static constexpr Micros kLife = kSecond;

  struct Heard {
    Roster roster;
    Micros at = 0;
  };

  std::map<NodeId, Heard> heard_;
};

}  // namespace moehub
