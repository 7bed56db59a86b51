#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

#include "protocol/key_search.h"
#include "streams/erasure/eraser.h"
#include "streams/records/record_table.h"
#include "streams/replication/key_claim_book.h"
#include "streams/replication/key_targets.h"
#include "streams/replication/searches.h"

namespace moehub {

// Asks a majority whether an earlier attempt with an Idempotency-Key made a stream, under whatever id.
//
// A search misses an attempt that only an absent member holds. So once keys have moved, or its key has been
// sent under another id, an attempt must reach a majority while its claim keeps other ids out. Afterwards it
// has *lapsed*: a member that is offered it has it denied.
class KeyFinder {
 public:
  KeyFinder(ReplicaGroup& group, RecordTable& table, Eraser& eraser, const Clock& clock,
            const ReplicaOptions& options);

  void find(KeyQuery query, FindDone done);
  // Empty while this member may lack some.
  std::optional<KeysHeld> keys_held() const;
  // For a copy of a record that this member does not hold.
  bool keeps_out(const RecordCopy& copy);

  void on_message(Seat from, const Envelope& envelope);
  Micros poll();
  void fail_all() { searches_.fail_all(); }

 private:
  struct Search {
    KeyQuery query;
    MemberSet answered = 0;
    std::optional<StreamId> found;
    std::optional<StreamId> joined;
    bool is_taken = false;
    bool may_be_unmarked = false;
    bool epochs_differ = false;
    MemberSet without_rival = 0;
    std::set<GroupId> other_groups;

    void note(Seat from, const KeyAnswer& answer);
  };

  struct OwedAnswer {
    uint64_t session = 0;
    uint64_t commit = 0;
    KeyAnswer answer;
  };

  bool remembers_every_key() const;
  // That of the owner's record, ending or erasure with this id, if there is one.
  std::optional<KeyMark> mark_of(const StreamId& id, OwnerId owner) const;
  std::optional<StreamId> look_up(const KeyQuery& query) const;
  // Of the key's streams, erasures and attempts in this group.
  std::vector<StreamId> other_ids_of_key(uint64_t key_hash, const StreamId& id) const;
  bool is_taken(const KeyQuery& query) const;
  bool is_erased_unseen(const StreamId& id, OwnerId owner) const;
  bool may_lack_claims() const { return clock_.now() - started_at_ < claims_.claim_life(); }
  bool may_have_lost_a_rival(const KeyQuery& query) const;
  void pass_claims_on();
  std::optional<StreamId> erased_unseen(const KeyQuery& query) const;
  std::vector<Lapsing<KeyTarget>> targets() const;
  std::optional<StreamId> joined_before(const KeyQuery& query) const;
  // One that finds nothing is answered only once this disk has the attempt's mark, or else its target.
  void on_asked(Seat from, uint64_t search, const KeyQuery& query);
  void give(Seat to, const KeyAnswer& answer);
  void on_answer(Seat from, const KeyAnswer& answer);
  bool has_lapsed(const StreamId& id, const RecordOrigin& origin, const RecordProgress& progress) const;
  bool has_lapsed(const StreamId& id) const;

  const Clock& clock_;
  const Micros started_at_ = clock_.now();
  ReplicaGroup& group_;
  RecordTable& table_;
  Eraser& eraser_;
  Searches<Search, FindOutcome> searches_;
  uint32_t last_epoch_ = 0;  // that was asked about
  Micros epochs_differ_until_ = 0;
  KeyClaimBook claims_;
  std::set<std::pair<uint64_t, StreamId>> marks_with_claims_;  // that claims_ has had, while it may lack some
  KeyTargets targets_;
  std::set<StreamId> denying_;
  std::map<std::pair<Seat, uint64_t>, OwedAnswer> owed_;  // by asker and search
  std::array<uint64_t, kMaxMembers> told_in_session_{};   // 0 for a peer that is away
};

}  // namespace moehub
