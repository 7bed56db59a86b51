#pragma once

#include <array>
#include <deque>
#include <optional>

#include "protocol/follow_ups.h"
#include "streams/records/record_table.h"
#include "streams/replication/searches.h"

namespace moehub {

// Finds the records that hold a copy of some streams' text. It asks until a majority lists the same ones,
// which repair brings about. That list has all that were acknowledged, and none whose erasure was.
class FollowUpFinder {
 public:
  FollowUpFinder(ReplicaGroup& group, RecordTable& table, const Clock& clock, Micros timeout);

  void find(FollowUpQuery query, FollowUpsDone done) { searches_.begin({std::move(query)}, std::move(done)); }

  void on_message(Seat from, const Envelope& envelope);
  Micros poll();
  void fail_all() { searches_.fail_all(); }

 private:
  using Listed = std::optional<std::vector<StreamId>>;

  struct Search {
    FollowUpQuery query;
    std::array<Listed, kMaxMembers> answers;
  };
  struct OwedList {
    Seat to = 0;
    uint64_t session = 0;
    uint64_t commit = 0;  // that stores its bar
    AskForFollowUps ask;
  };

  void on_asked(Seat from, const AskForFollowUps& ask);
  void answer(Seat to, const AskForFollowUps& ask);
  // Empty while this member may lack some.
  Listed list(const FollowUpQuery& query);
  Listed agreed(const Search& search) const;

  ReplicaGroup& group_;
  RecordTable& table_;
  Searches<Search, std::vector<StreamId>> searches_;
  std::deque<OwedList> owed_;
};

// Whether this disk may be a snapshot that lacks the erasure of one of these. That erasure would take a new
// follow-up when a peer returns.
bool may_lack_an_erasure_of(std::span<const StreamId> sources, const ReplicaGroup& group, RecordTable& table);

}  // namespace moehub
