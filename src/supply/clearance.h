#pragma once

#include "supply/transfer.h"

namespace moehub {

// Finds enough files that other nodes have, among those that this one would like to delete.
class Clearance final : public Actor {
 public:
  Clearance(FetchContext& context, const std::vector<Neighbour>& neighbours, uint64_t fingerprint,
            Depot::Shortage shortage);

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override { canvass_.note_link_down(peer.node()); }
  Micros poll() override;

  // Once it is known, the files to delete. There are none if all would not be enough.
  const std::optional<std::vector<std::string>>& outcome() const { return outcome_; }

 private:
  Depot::Shortage shortage_;  // what is left of it
  WhichFiles question_;
  Canvass canvass_;
  std::vector<std::string> held_elsewhere_;
  std::optional<std::vector<std::string>> outcome_;
};

}  // namespace moehub
