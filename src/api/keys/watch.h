#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "api/keys/awake.h"
#include "api/keys/facts.h"
#include "protocol/groups.h"

namespace moehub {

// On the control lane of a coordinator or a gateway: gathers the facts about keys, and finds out as of when
// they are complete. A coordinator asks its own group, whose majority can vouch for them. Both also ask
// whoever gives them news of the cluster anyway, and take over what that one has been vouched, so they make
// no new link.
class KeyWatch final : public Actor {
 public:
  // The references must outlive this.
  KeyWatch(KnownFacts& known, const GroupTable& table, const Clock& clock, Transport& transport);

  void reconfigure(const GroupTable& table);
  // `is_read` once it has all that a majority of some group has saved.
  void note_census(const std::vector<GroupFact>& census, bool is_read);
  // A coordinator takes no vouch that is dated earlier, since that could not end a doubt about its disk.
  Micros started_at() const { return started_at_; }
  // Of that Clock::now(), with any sleep since.
  Micros age_of(Micros time) const { return clock_.now() - sleep_.look().aged(time); }
  // Empty once the facts have been complete.
  std::vector<ExhaustedGroup> exhausted_groups() const;
  // As of when a majority of its own group with intact disks has last answered, or 0.
  Micros intact_majority_at() const { return intact_majority_at_; }
  // Nothing has been confirmed without this coordinator between that and `time`, so any majority may vouch.
  void note_missed_nothing_until(Micros time) { missed_nothing_until_ = time; }

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;

 private:
  struct Informant {
    uint64_t version = 0;
    Micros answered_as_of = 0;
    KeyMemory memory = KeyMemory::kNone;
    Micros ask_again_at = 0;
    std::vector<GroupId> groups;  // that it goes by, while nobody has vouched to it
  };
  // Of the members that have answered.
  struct Tally {
    size_t ready = 0;
    size_t fresh = 0;
    size_t with_all_of_group = 0;
    size_t intact = 0;
  };

  void ask(NodeId node);
  void hear(NodeId from, const KeyFactsTold& told);
  // The latest time as of which the members' answers are `enough`, or 0.
  Micros latest_when(const std::function<bool(const Tally&)>& enough) const;
  std::set<GroupId> all_groups() const;
  void note_complete(Micros as_of);

  KnownFacts& known_;
  const Clock& clock_;
  Transport& transport_;
  const Micros started_at_ = clock_.now();
  Awake awake_{clock_};
  mutable SleepMeter sleep_{clock_};
  GroupId home_ = 0;
  std::vector<NodeId> members_;  // of its own group; none on a gateway
  std::map<NodeId, Informant> informants_;
  std::set<GroupId> listed_;
  std::map<GroupId, bool> exists_;  // by the census
  bool census_is_read_ = false;
  std::map<GroupId, Micros> exhausted_at_;
  Micros intact_majority_at_ = 0;
  Micros missed_nothing_until_ = 0;
  Micros next_round_ = 0;
};

}  // namespace moehub
