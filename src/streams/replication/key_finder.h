#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/key_search.h"
#include "streams/records/record_table.h"
#include "streams/replication/searches.h"

namespace moehub {

// Asks a majority whether an earlier attempt with an Idempotency-Key made a stream, under whatever id.
class KeyFinder {
 public:
  KeyFinder(ReplicaGroup& group, RecordTable& table, const Clock& clock, const ReplicaOptions& options);

  void find(KeyQuery query, FindDone done);
  // Empty while this member may lack some.
  std::optional<KeysHeld> keys_held() const;

  void on_message(Seat from, const Envelope& envelope);
  Micros poll();
  void fail_all() { searches_.fail_all(); }

 private:
  struct Search {
    KeyQuery query;
    MemberSet answered = 0;
    std::optional<StreamId> found;
    bool may_be_unmarked = false;
    bool epochs_differ = false;
    MemberSet without_rival = 0;

    void note(Seat from, const KeyAnswer& answer);
  };

  struct Claim {
    StreamId id;
    std::vector<GroupId> groups;  // as in KeyQuery
  };

  bool remembers_every_key() const;
  // That of the owner's record, ending or erasure with this id, if there is one.
  std::optional<KeyMark> mark_of(const StreamId& id, OwnerId owner) const;
  std::optional<StreamId> look_up(const KeyQuery& query) const;
  // False if the key may be saved under another id.
  bool claim(const KeyQuery& query);
  KeyAnswer answer(uint64_t search, const KeyQuery& query);

  const Clock& clock_;
  ReplicaGroup& group_;
  RecordTable& table_;
  Searches<Search, FindOutcome> searches_;
  uint32_t last_epoch_ = 0;  // that was asked about
  Micros epochs_differ_until_ = 0;
  const Micros claim_life_;                // from a search until its request is saved
  std::multimap<uint64_t, Claim> claims_;  // by digest, and then oldest first
  std::deque<std::pair<Micros, uint64_t>> claims_by_end_;
};

}  // namespace moehub
