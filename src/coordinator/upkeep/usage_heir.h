#pragma once

#include <map>

#include "groups/census.h"
#include "protocol/heirlooms.h"
#include "streams/replica.h"

namespace moehub {

// Keeps usage through removals. It takes removed groups' counts from the coordinators that gossip with this
// one, so that they reach a group which was added or restored since. And it begins a new count once this
// group's own number has been removed.
class UsageHeir {
 public:
  UsageHeir(const Census& census, Replica& replica, const Clock& clock, Transport& transport)
      : census_(census), replica_(replica), clock_(clock), transport_(transport) {}

  void on_message(const Envelope& envelope);
  // Call several times a second. The replica needs a poll after these two.
  void update(GroupId home);

 private:
  void on_gossip(Address from);
  void answer(Address asker, const AskRemovedUsage& question);
  void take(Address from, const RemovedUsageRows& told);
  void save_what_is_new(std::vector<LedgerRow> rows);
  uint64_t digest();

  const Census& census_;
  Replica& replica_;
  const Clock& clock_;
  Transport& transport_;
  std::map<Address, Micros> ask_at_;
  uint64_t digest_ = 0;
  uint64_t digested_change_ = 0;
};

}  // namespace moehub
