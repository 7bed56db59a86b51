#pragma once

// Between a coordinator's API lanes and its own control lane, for /admin/streams. Nothing here holds text.

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

struct ListStreams {
  static constexpr MessageKind kKind = 0x05c0;
  uint64_t query = 0;
  std::optional<StreamId> only;
};

// As one coordinator sees it. Of two coordinators' views, the later in this list is the stream's.
enum class StreamActivity : uint8_t {
  kQueued,  // for admission or cache room, and so not saved yet
  kParked,  // saved, but not computed from here
  kPrefill,
  kDecoding,
};

struct StreamRow {
  StreamId id;
  OwnerId owner = 0;
  StreamActivity activity = StreamActivity::kQueued;
  Micros age = 0;
  uint32_t prompt_tokens = 0;
  uint32_t tokens = 0;
  uint32_t max_tokens = 0;
  uint32_t readers = 0;
  bool background = false;
  bool flex = false;
};

struct StreamList {
  static constexpr MessageKind kKind = 0x05c1;
  uint64_t query = 0;
  std::vector<StreamRow> rows;
  uint64_t left_out = 0;
};

}  // namespace moehub
