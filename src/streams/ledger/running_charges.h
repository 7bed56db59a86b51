#pragma once

// What the streams that still run add to a reading of usage.

#include <map>
#include <vector>

#include "streams/ledger/usage_rows.h"
#include "streams/replication/member_set.h"

namespace moehub {

class ReplicaGroup;

struct RunningCharge {
  Charge saved;                 // as far as this member knows
  uint64_t tokens_on_disk = 0;  // on its own, where they count towards a save
  uint64_t tokens_held = 0;
};

// Between members, in sessions. Each hears of only some streams' saves, so a reading asks them all.
struct AskRunningCharges {
  static constexpr MessageKind kKind = 0x0364;
  uint64_t number = 0;
};

struct RunningCharges {
  static constexpr MessageKind kKind = 0x0365;
  uint64_t number = 0;
  std::vector<RunningCharge> charges;
  uint32_t page = 0;
  uint32_t last_page = 0;
  bool may_lack_some = false;  // its disk may be empty or an old copy
};

// The members' answers to one such question.
class RunningAnswers {
 public:
  void add(Seat from, RunningCharges page);
  // Those that have listed every stream that they ever held and have not charged.
  MemberSet whole() const;

  // These two can be added to the ledger's charges. The first has only tokens that are surely saved.
  std::vector<Charge> least(MemberSet trusted, const ReplicaGroup& group) const;
  // The second has all that may have been delivered, if `trusted` is a majority.
  std::vector<Charge> most(MemberSet trusted, const ReplicaGroup& group) const;

 private:
  // Each stream at the length that a majority has: the trusted members by `length`, and the others `untold`.
  std::vector<Charge> on_a_majority(MemberSet trusted, const ReplicaGroup& group,
                                    uint64_t RunningCharge::* length, uint64_t untold) const;

  std::map<Seat, std::map<uint32_t, RunningCharges>> pages_;
};

}  // namespace moehub
