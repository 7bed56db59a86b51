#pragma once

// Before a request with an Idempotency-Key is saved, the search for an earlier attempt's stream. Another
// model, version or list of groups may have given that another id.

#include <optional>
#include <vector>

#include "protocol/key_mark.h"
#include "protocol/reading.h"

namespace moehub {

struct KeyQuery {
  OwnerId owner = 0;
  StreamId id;  // the one that it would get now, in the group that is asked
  uint64_t digest = 0;
  // What releases without key marks may have called it. Only their streams count.
  std::vector<StreamId> unmarked_ids;
};

// From an API lane to a control lane. Answered by KeyedFound or Refused.
struct FindKeyed {
  static constexpr MessageKind kKind = 0x0440;
  ReaderId reader = 0;
  KeyQuery query;
};

// The stream may have been erased, or have expired.
struct KeyedFound {
  static constexpr MessageKind kKind = 0x0441;
  ReaderId reader = 0;
  std::optional<StreamId> id;
};

// These two pass between a group's members, as the messages in protocol/records.h do.
struct AskForKey {
  static constexpr MessageKind kKind = 0x0340;
  uint64_t search = 0;
  KeyQuery query;
};

// Only from a member that cannot have forgotten such a stream.
struct KeyAnswer {
  static constexpr MessageKind kKind = 0x0341;
  uint64_t search = 0;
  std::optional<StreamId> id;
};

}  // namespace moehub
