#pragma once

// Between the control lanes of different groups, about what each of them keeps for all.

#include <string>
#include <vector>

#include "protocol/ledger.h"
#include "protocol/records.h"

namespace moehub {

// Not answered if the receiver's rows of removed groups' usage have the same digest.
struct AskRemovedUsage {
  static constexpr MessageKind kKind = 0x0610;
  uint64_t digest = 0;
  std::string from_name;
};

struct RemovedUsageRows {
  static constexpr MessageKind kKind = 0x0611;
  std::vector<LedgerRow> rows;
  bool more = false;
};

// A place among one coordinator's erasures.
struct ErasuresCursor {
  uint64_t boots_mark = 0;  // with another, the answer begins at the first
  uint64_t after = 0;

  bool operator==(const ErasuresCursor&) const = default;
};

// For the erasures that every group saves: of an owner, and of a source's follow-ups.
struct AskSharedErasures {
  static constexpr MessageKind kKind = 0x0612;
  ErasuresCursor from;
  Micros asked_wall = 0;
};

struct SharedErasures {
  static constexpr MessageKind kKind = 0x0613;
  AskSharedErasures question;
  std::vector<Erasure> erasures;
  ErasuresCursor through;
  bool more = false;
  Micros wall = 0;  // of the sender's group, which dated them
  bool disk_intact = false;
  std::vector<NodeId> lost;  // as in ReplicaHealth
};

}  // namespace moehub
