#pragma once

#include <map>
#include <set>
#include <string>

#include "groups/gossiper.h"
#include "streams/replica.h"

namespace moehub {

// A group that has never heard of another gives 404 for its streams, and leaves them out of erasures. So a
// new group takes no stream until a majority of every other has saved it in the census.
class Introductions {
 public:
  Introductions(Gossiper& gossiper, Replica& replica, const Clock& clock, Transport& transport)
      : gossiper_(gossiper), replica_(replica), clock_(clock), transport_(transport) {}

  void on_message(const Envelope& envelope);
  // Call several times a second, after the census has taken the ledger's rows. Returns why this group must
  // take no stream, or nothing. The replica needs a poll after these two.
  std::string update(const GroupTable& table);

 private:
  struct Newcomer {
    uint64_t generation = 0;
    Micros saved_at = kNever;
  };

  void on_introduced(Address from, const GroupFact& fact);
  void send_welcomes(GroupId home);
  bool is_from_an_earlier_release() const;
  void introduce_to(const GroupNews& other, const GroupFact& own);
  void note_welcomed(uint64_t generation);

  Gossiper& gossiper_;
  Replica& replica_;
  const Clock& clock_;
  Transport& transport_;
  std::map<Address, Newcomer> newcomers_;
  std::map<GroupId, uint64_t> welcomed_by_;  // in which generation of this group
  Micros last_welcome_at_ = 0;
  std::set<NodeId> asked_;
  Micros ask_at_ = 0;
  size_t rounds_ = 0;
};

}  // namespace moehub
