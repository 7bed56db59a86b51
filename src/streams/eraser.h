#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "streams/record_table.h"

namespace moehub {

// Erasing needs no vote, since nothing undoes it. This finds out from a majority what there is to erase, and
// then has a majority store the erasures. Repair takes them to the rest.
class Eraser {
 public:
  // A job fails once it has got no further for `timeout`.
  Eraser(ReplicaGroup& group, RecordTable& table, const Clock& clock, Micros timeout);

  // The owner's record with that id, or else those created before that time.
  void erase(OwnerId owner, std::optional<StreamId> id, Micros before_wall, EraseDone done);
  // Every record of the owner that has one of these sources, now or later, and the sources themselves.
  void erase_follow_ups(OwnerId owner, std::vector<StreamId> sources, EraseDone done);
  // Fails if a member within reach holds the record.
  void deny(OwnerId owner, const StreamId& id, EraseDone done);
  void on_message(Seat from, const Envelope& envelope);
  Micros poll();
  void fail_all();

 private:
  // One member's part in a job.
  struct Share {
    StreamId listed_to;
    bool listed = false;
    size_t stored = 0;  // of the job's erasures
    Micros ask_at = 0;
  };
  struct Job {
    OwnerId owner = 0;
    std::optional<StreamId> id;
    Micros before_wall = 0;  // for a denial, the earliest that a member has promised
    bool denies = false;
    Micros latest_date_wall = 0;  // which the denial must cover
    EraseDone done;
    Micros fail_at = 0;
    std::vector<StreamId> sources;
    std::vector<Erasure> erasures;
    std::set<StreamId> found;
    EraseOutcome outcome{.saved = true};
    Micros last_expiry_wall = 0;  // the latest that a member has listed
    uint64_t own_commit = 0;
    bool storing = false;
    std::array<Share, kMaxMembers> shares;
  };
  struct OwedAnswer {
    Seat to = 0;
    uint64_t session = 0;
    uint64_t commit = 0;
    ErasuresStored answer;
  };

  Erasable list(const AskErasable& ask);
  void on_listed(Seat from, const Erasable& listed);
  static bool take_promise(Job& job, const Erasable& listed);
  void add(Job& job, const Erasure& erasure);
  bool begin_storing(Job& job);
  void on_erasures(Seat from, const Erasures& erasures);
  void on_stored(Seat from, const ErasuresStored& stored);
  void ask(uint64_t number, Job& job, Seat member);
  // Empty while it goes on.
  std::optional<EraseOutcome> advance(uint64_t number, Job& job, Micros now);

  ReplicaGroup& group_;
  RecordTable& table_;
  const Clock& clock_;
  const Micros timeout_;
  std::map<uint64_t, Job> jobs_;
  uint64_t numbers_ = 0;
  std::vector<OwedAnswer> owed_;
};

}  // namespace moehub
