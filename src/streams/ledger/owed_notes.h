#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "streams/ledger/usage_rows.h"

namespace moehub {

class ReplicaGroup;

// Until a member notes what it held of a stream that went without an ending, it is taken to have held every
// token. These are the notes that this member could not write when the stream went.
class OwedNotes {
 public:
  enum class Fate : uint8_t { kHeld, kMayYetCome, kKeptOut };
  using FateOf = std::function<Fate(const Charge&)>;

  // It has this member's note, which is true if its disk turns out to be intact.
  void add(const Charge& noted) { owed_[{noted.account.owner, noted.id}] = noted; }
  void remove(const Charge& charge) { owed_.erase({charge.account.owner, charge.id}); }
  // Call with all the rows of one id, before and after each change.
  void on_change(std::span<const Charge> former, std::span<const Charge> present);

  // False if this member's copy may be a backup's, which it never merged with those that its peers dropped.
  static bool knows_what_it_held(Micros expires_wall, const ReplicaGroup& group);

  // `margin` is how far a stream's date can be ahead of its making.
  std::vector<Charge> take_due(const ReplicaGroup& group, const FateOf& fate_of, Micros margin);
  // The notes that the last such call found to be true so far, though not final.
  const std::vector<Charge>& pending() const { return pending_; }
  // Gives once each note that it held nothing of a stream which can no longer come. They stay owed.
  std::vector<Charge> new_drafts(const ReplicaGroup& group, const FateOf& fate_of, Micros margin);

 private:
  std::map<OwnedId, Charge> owed_;
  std::vector<Charge> pending_;
  bool has_seen_recovery_ = false;
};

}  // namespace moehub
