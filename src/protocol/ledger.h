#pragma once

// The rows of a group's ledger, and the messages that spread them; journal/ledger.md explains both.
// The messages are sent in sessions, like those of protocol/records.h.

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/records.h"

namespace moehub {

// Stored, so a number keeps its meaning. A member keeps and passes on kinds that it does not know.
enum class RowKind : uint8_t {
  kUsage = 1,
  kUsageShown = 2,
  kEarlierUsage = 3,
  kUsageMark = 4,
  kOwnerName = 5,
  kRemovedUsage = 6,
  kClosure = 7,  // whether the group takes new streams
  kKeyFact = 16,
  kKeyDebt = 17,       // how much of its rate a key has used
  kGroupFact = 32,     // that another group exists, or was removed
  kKeyPlacement = 33,  // where Idempotency-Keys have been sent
  kAttempt = 34,       // under which id a request with such a key was to be sent
  kKeyedList = 35,     // whether a list with such a key has begun all its choices
  kLoggedCancel = 40,  // that only a log knew of, until a restore
  kDeletion = 48,      // a DELETE's bar on follow-ups, and its verdict
  kCopied = 49,        // that another group may hold a follow-up of a stream
};

struct RowKey {
  RowKind kind = RowKind::kUsage;
  std::string name;
  // A row with a serial is a *part* of the one without, and goes for good once that one's version is higher.
  uint64_t serial = 0;
  StreamId id;

  auto operator<=>(const RowKey&) const = default;
};

// Of two rows with one key, the higher version wins, and then the greater value. If both are equal, each
// count is the greater of the two. So rows merge in any order, any number of times, and without a vote.
struct LedgerRow {
  RowKey key;
  uint64_t version = 0;
  Bytes value;
  std::vector<uint64_t> counts;  // a missing one is 0

  bool operator==(const LedgerRow&) const = default;
};

struct PullRows {
  static constexpr MessageKind kKind = 0x0360;
  uint64_t number = 0;
  uint64_t after = 0;  // a place in the receiver's changes, meaningful for one of its boots
  std::vector<BucketSum> held;
  uint64_t facts_after = 0;  // like `after`, for the rows that are not of usage
};

struct RowChanges {
  static constexpr MessageKind kKind = 0x0361;
  uint64_t number = 0;
  std::vector<LedgerRow> rows;
  uint64_t through = 0;
  bool more = false;
  bool trusted = false;  // the sender has forgotten no row that it saved
  // With `more`, the rows that are not of usage go ahead of their turn.
  uint64_t facts_through = 0;
  bool has_all_facts = false;
};

// Answered by RowsSaved once they are on disk.
struct SaveRows {
  static constexpr MessageKind kKind = 0x0362;
  uint64_t number = 0;
  std::vector<LedgerRow> rows;
};

struct RowsSaved {
  static constexpr MessageKind kKind = 0x0363;
  uint64_t number = 0;
};

}  // namespace moehub
