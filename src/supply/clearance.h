#pragma once

#include <deque>
#include <set>

#include "supply/transfer.h"

namespace moehub {

// Finds enough files that other nodes have intact, among those that this one would like to delete.
class Clearance final : public Actor {
 public:
  Clearance(FetchContext& context, const std::vector<Neighbour>& neighbours, uint64_t fingerprint,
            Depot::Shortage shortage);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

  // Once it is known, the files to delete. There are none if all would not be enough.
  const std::optional<std::vector<std::string>>& outcome() const { return outcome_; }

 private:
  struct Claim {
    NodeId holder = 0;
    std::string name;
  };
  struct Check {
    Claim claim;
    uint64_t number = 0;
    Micros given_up_at = 0;
  };

  void check_next_claim();

  FetchContext& context_;
  Depot::Shortage shortage_;  // what is left of it
  WhichFiles question_;
  Canvass canvass_;
  std::set<NodeId> holders_;    // whose claims have been taken down
  std::deque<Claim> claims_;    // not yet checked
  std::optional<Check> check_;  // one at a time, since it reads a serving node's disk
  std::vector<std::string> held_elsewhere_;
  std::optional<std::vector<std::string>> outcome_;
};

}  // namespace moehub
