#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "streams/ledger/ledger.h"

namespace moehub {

// The rows of the ledger that say which id an attempt with an Idempotency-Key was about to be sent under. Its
// stream may never show that: the request may not arrive, or may join another body's. So each attempt has a
// row for half a minute, and those two kinds then get one that lasts as long as a stream can.
class AttemptMarks {
 public:
  // Its mark's unsalted digest is not kept.
  struct Attempt {
    StreamId id;
    OwnerId owner = 0;
    KeyMark mark;
  };
  // The digest that is saved for good with this id's stream or erasure, if there is one.
  using DigestOf = std::function<std::optional<uint64_t>(const StreamId&)>;

  AttemptMarks(LedgerCopy& ledger, const Committer& committer, const Clock& clock, Micros stream_life,
               DigestOf digest_of);

  // Call once the ledger has been read.
  void load();
  // Returns the commit after which it is kept until then, or nothing if its owner has no room for it.
  std::optional<uint64_t> keep(const Attempt& attempt, Micros until_wall);

  // By a mark's digest or its key's hash. The latest first.
  std::vector<StreamId> ids_with(uint64_t hash) const;
  // Those with that id, digest or key. One may come several times.
  std::vector<Attempt> like(const StreamId& id, const KeyMark& mark) const;
  // Its digest is 0 if no such attempt is known.
  KeyMark mark_of(const StreamId& id, OwnerId owner) const;
  // It has let marks go early, since too many of the owner's requests did not arrive.
  bool may_lack_some_of(OwnerId owner, Micros wall) const;

  // Call before each commit, so that a row goes in the same one as its successor comes.
  void poll(Micros wall);

 private:
  using Slot = LedgerCopy::Slot;

  void on_change(const LedgerRow* before, const LedgerRow* after, Slot slot);
  uint64_t version_of(const std::string& name) const;
  uint64_t first_serial_of(const std::string& name) const;
  void succeed(LedgerRow row);
  void retire_due(Micros wall);

  LedgerCopy& ledger_;
  const Committer& committer_;
  const Clock& clock_;
  const Micros time_step_;
  const DigestOf digest_of_;
  absl::btree_set<std::pair<uint64_t, Slot>> by_hash_;
  absl::btree_set<std::pair<StreamId, Slot>> by_id_;
  std::map<std::string, size_t> counts_;  // of the parts of each row that has any
  std::vector<LedgerRow> retired_;        // since the last poll
  uint64_t commit_ = 0;                   // after which the disk has every row
  Micros next_turn_ = 0;
};

}  // namespace moehub
