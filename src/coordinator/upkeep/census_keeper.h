#pragma once

#include <map>
#include <vector>

#include "groups/gossiper.h"
#include "groups/silences.h"
#include "protocol/ledger.h"
#include "streams/ledger/ledger.h"
#include "streams/replica.h"

namespace moehub {

// The group has been out of the census, so erasures may have passed over the streams that it holds, and
// their keys may have run again elsewhere.
bool holds_forgotten_streams(const LedgerCopy& ledger);

// Keeps the Gossiper's census and the group's ledger in step, so that every member knows of every group that
// any has listed or heard of, also after a restart. docs/reference/scaling.md has the rules and the rows.
class CensusKeeper {
 public:
  CensusKeeper(Gossiper& gossiper, Replica& replica, const Clock& clock, Transport& transport, uint64_t seed);

  // Call several times a second, with the Gossiper's table. The replica needs a poll after these two.
  void update(const GroupTable& table);
  // For kForgetGroup.
  void forget(Address asker, const AdminCommand& command);

 private:
  void note_listings(const GroupTable& table);
  void note_own_removal(const GroupTable& table);
  void note_moving_keys(GroupId home);
  uint64_t birth();
  void keep(const GroupFact& fact);
  // Adds it to unsaved_ if the ledger lacks any of it.
  void want_saved(LedgerRow row);

  Gossiper& gossiper_;
  Replica& replica_;
  const Clock& clock_;
  Transport& transport_;
  const uint64_t drawn_birth_;
  Silences silences_;
  std::map<GroupId, Micros> in_service_since_;  // of removed groups
  std::map<GroupId, LedgerRow> logged_;
  uint64_t logged_tenure_ = 1;
  uint64_t saved_tenure_ = 1;  // as far as is known, by a majority
  std::vector<LedgerRow> unsaved_;
  std::optional<bool> began_with_streams_;  // once the disk has been read
  bool is_saving_ = false;
};

}  // namespace moehub
