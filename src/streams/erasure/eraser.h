#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "streams/erasure/erasure_drafter.h"
#include "streams/erasure/reader_leases.h"

namespace moehub {

// Erasing needs no vote, since nothing undoes it. This finds out from a majority what there is to erase, and
// then has a majority store the erasures. Repair takes them to the rest.
class Eraser {
 public:
  // A job fails once it has got no further for open_timeout.
  Eraser(ReplicaGroup& group, RecordTable& table, const ReaderLeases& leases, const Clock& clock,
         const ReplicaOptions& options);

  void erase_stream(OwnerId owner, const StreamId& id, Micros valid_until_wall, EraseDone done);
  // Erases nothing, and gives the time for erase_before() once a majority's clocks have passed it.
  void fix_cut_off(OwnerId owner, EraseDone done);
  void erase_before(OwnerId owner, Micros cut_off_wall, EraseDone done);
  // Every record of the owner that has one of these sources, now or later, and the sources themselves.
  void erase_follow_ups(OwnerId owner, std::vector<StreamId> sources, Micros covers_before_wall,
                        EraseDone done);
  // Fails if a member within reach holds the record.
  void deny(OwnerId owner, const StreamId& id, EraseDone done);
  // The same if every member has just said that it lacks the record, but this needs no room for a denial.
  void deny_lacked_by_all(OwnerId owner, const StreamId& id, EraseDone done);
  void on_message(Seat from, const Envelope& envelope);
  Micros poll();
  void fail_all();

 private:
  // One member's part in a job.
  struct Share {
    StreamId listed_to;
    bool listed = false;
    uint64_t session = 0;  // in which it did
    size_t stored = 0;     // of the job's erasures
    Micros ask_at = 0;
  };
  // For a denial whose owner has too many.
  enum class Excess : uint8_t { kRefused, kSeeksAttempt, kHasAttempt };
  struct Job {
    EraseAim aim = EraseAim::kStream;
    OwnerId owner = 0;
    std::vector<StreamId> ids;  // the one stream, or the sources of follow-ups
    // The order's end of validity, its cut-off or the end of what it covers. For a denial, the earliest that
    // a member has promised.
    Micros before_wall = 0;
    Micros latest_date_wall = 0;  // which a denial, or an erasure of follow-ups, must cover
    EraseDone done;
    Micros fail_at = 0;
    std::vector<Erasure> erasures;
    std::vector<Erasure> withheld;  // until a majority has saved their notices
    std::set<StreamId> found;
    EraseOutcome outcome{.saved = true};
    Micros last_expiry_wall = 0;  // the latest that a member has listed
    KeyMark key;                  // these two are as in Erasable
    bool may_lack_key = false;
    Excess excess = Excess::kRefused;
    uint64_t own_commit = 0;
    Micros held_back_until = 0;
    Micros held_until = 0;  // a denial that is dated ahead
    bool storing = false;
    std::array<Share, kMaxMembers> shares;
  };
  struct OwedAnswer {
    Seat to = 0;
    uint64_t session = 0;
    uint64_t commit = 0;
    ErasuresStored answer;
    Micros held_back_until = 0;
  };
  struct OwedPledge {
    Seat to = 0;
    uint64_t session = 0;
    uint64_t commit = 0;
    Erasable answer;
  };

  void begin(Job job, EraseDone done);
  void on_asked(Seat from, const AskErasable& ask);
  void answer(Seat to, const Erasable& listed);
  void on_listed(Seat from, const Erasable& listed);
  bool take_promise(Job& job, const Erasable& listed);
  void add(Job& job, Erasure erasure);
  void finish(Job job, EraseOutcome outcome);
  bool begin_storing(Job& job);
  bool add_for_unseen(Job& job);
  static void keep_key_refused(Job& job);
  void put_notices_first(Job& job);
  void add_withheld(Job& job);
  void note_all_added(Job& job);
  void add_for_follow_ups(Job& job);
  void on_erasures(Seat from, const Erasures& erasures);
  void on_stored(Seat from, const ErasuresStored& stored);
  void ask(uint64_t number, Job& job, Seat member);
  bool awaits_cut_off(Job& job, Micros now);
  // Empty while it goes on.
  std::optional<EraseOutcome> advance(uint64_t number, Job& job, Micros now);

  ReplicaGroup& group_;
  RecordTable& table_;
  const ReaderLeases& leases_;
  ErasureDrafter drafter_;
  const Clock& clock_;
  const Micros timeout_;
  const Micros max_clock_skew_;
  std::map<uint64_t, Job> jobs_;
  uint64_t numbers_ = 0;
  std::vector<OwedAnswer> owed_;
  std::deque<OwedPledge> owed_pledges_;
};

}  // namespace moehub
