#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <set>

#include "plan/cluster_config.h"
#include "protocol/convictions.h"
#include "protocol/membership.h"

namespace moehub {

// What a node's process does about convictions.
struct ConvictionHost {
  std::vector<Conviction> saved;  // by an earlier process of this node
  // It never blocks, and is called again until it returns true: then they are on disk.
  std::function<bool(const Convictions&)> save = [](const Convictions&) { return true; };
  // Of this node. It ends the process, and keeps it from starting again.
  std::function<void(const Conviction&)> stop = [](const Conviction&) {};
};

// On every control lane, before the actors that report to others. Coordinators keep the convictions of every
// group, since workers and streams move between groups, and tell each other and their own lanes. Workers keep
// them too, beside the blocks that they bar, and tell a coordinator that lacks one before it can count on
// them. A node that has confessed drains, and stops once most of its coordinators have saved that, since
// otherwise its rows could stay in use.
class ConvictionBook final : public Actor {
 public:
  using GroupWall = std::function<std::optional<Micros>()>;  // none while the coordinators' clocks disagree

  // `config` lists transport.self(). `boot` differs at each start.
  ConvictionBook(const ClusterConfig& config, const ConvictionHost& host, std::function<void()> drain,
                 const Clock& clock, Transport& transport, uint64_t boot, GroupWall group_wall = {});

  void on_message(const Envelope& envelope) override;
  Micros poll() override;

 private:
  void on_roll_call(Address from, const RollCall& call);
  void on_confession(const Confession& confession);
  void keep(const Convictions& heard);
  bool is_all_dated() const {
    return !is_coordinator_ || std::ranges::all_of(kept_.all, &Conviction::is_dated);
  }
  // True if that has changed anything.
  bool date();
  void tell_hubs(const auto& message);
  void tell_peers(const TokensChecked& checked);
  std::vector<const NodeConfig*> own_coordinators() const;
  // Returns when to call it again.
  Micros confess_unasked();
  bool most_have_saved() const;

  const ClusterConfig& config_;
  const ConvictionHost& host_;
  std::function<void()> drain_;
  const GroupWall group_wall_;
  const Clock& clock_;
  Transport& transport_;
  const Address self_;
  const uint64_t boot_;
  const Micros started_wall_;
  const bool is_coordinator_;
  Convictions kept_;
  Micros save_at_ = 0;
  Micros unasked_at_ = 0;
  bool has_news_ = false;  // for its own lanes
  Convictions own_{.wants_answer = true};
  std::set<NodeId> have_saved_;  // all of `own_`
  NodeId caller_ = 0;            // of the latest roll call
};

}  // namespace moehub
