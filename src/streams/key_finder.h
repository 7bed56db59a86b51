#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/key_search.h"
#include "streams/record_table.h"

namespace moehub {

// Asks a majority whether an earlier attempt with an Idempotency-Key made a stream, under whatever id.
class KeyFinder {
 public:
  KeyFinder(ReplicaGroup& group, RecordTable& table, const Clock& clock, Micros timeout)
      : group_(group), table_(table), clock_(clock), timeout_(timeout) {}

  void find(KeyQuery query, FindDone done);
  // Empty while this member may lack some.
  std::optional<KeysHeld> keys_held() const;

  void on_message(Seat from, const Envelope& envelope);
  Micros poll();
  void fail_all();

 private:
  struct Search {
    KeyQuery query;
    FindDone done;
    Micros fail_at = 0;
    Micros ask_at = 0;
    MemberSet answered = 0;
    std::optional<StreamId> found;
    bool may_be_unmarked = false;

    void note(Seat from, const KeyAnswer& answer);
  };

  bool remembers_every_key() const;
  std::optional<StreamId> look_up(const KeyQuery& query) const;
  KeyAnswer answer(uint64_t search, const KeyQuery& query) const;

  ReplicaGroup& group_;
  RecordTable& table_;
  const Clock& clock_;
  const Micros timeout_;
  std::map<uint64_t, Search> searches_;
  uint64_t numbers_ = 0;
};

}  // namespace moehub
