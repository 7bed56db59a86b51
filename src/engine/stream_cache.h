#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <boost/smart_ptr/make_local_shared.hpp>

#include "model/layers.h"
#include "protocol/steps.h"

namespace moehub {

// Which positions of a SpanCache are valid: [0, length) in full layers, [window_from, length) in window
// layers.
struct RowRange {
  uint32_t window = 0;
  uint32_t length = 0;
  uint32_t window_from = 0;

  // The first position whose whole window is here.
  uint32_t earliest() const { return window_from == 0 ? 0 : window_from + window - 1; }
  bool can_step(uint32_t position) const { return earliest() <= position && position <= length; }
  // Writing the rows before `end` overwrites the oldest ring slots.
  void make_way_for(uint32_t end) {
    const uint32_t ring = window + kRingSlack;
    if (end > ring) window_from = std::max(window_from, end - ring);
  }
};

struct CacheRows {
  std::unique_ptr<SpanCache> storage;
  RowRange range;
  uint32_t capacity = 0;
  uint64_t bytes = 0;
};

struct WaitingStep {
  Step step;
  Micros arrived = 0;
  bool held = false;  // we are the standby, and leave it to the primary for now
};

// How far the other runner of the hop has been brought.
struct MirrorProgress {
  Address peer;
  std::optional<uint32_t> length;  // absent until it has told us
  bool catching_up = false;
  Micros retry_at = 0;
};

// All that a runner has for one span of one stream. Queues share it, and skip it once it is retired.
struct StreamCache {
  struct Prefix {
    PrefixKey key;
    uint32_t length = 0;
  };

  StreamId id;
  PartId span = 0;
  CacheRows rows;
  Stamp done;                            // the newest step begun here or finished by the other runner
  std::vector<WaitingStep> waiting;      // by rising stamp, all after `done`
  std::optional<uint32_t> running_from;  // the first position in a batch that is under way
  std::optional<Prefix> prefix_to_keep;
  MirrorProgress mirror;
  Micros last_used = 0;
  bool running_aside = false;  // on the side thread, so the lane must not touch the rows
  bool queued = false;
  bool retired = false;

  WaitingStep* waiting_with(Stamp stamp) {
    const auto found = std::ranges::find(waiting, stamp, [](const WaitingStep& it) { return it.step.stamp; });
    return found == waiting.end() ? nullptr : &*found;
  }
  // The oldest step that is ours to run.
  WaitingStep* next_step() {
    const auto found = std::ranges::find(waiting, false, &WaitingStep::held);
    return found == waiting.end() ? nullptr : &*found;
  }
};

// Only the lane may copy one. An atomic count would wait, several times a message, for all earlier stores to
// cold lines.
using CachePtr = boost::local_shared_ptr<StreamCache>;

}  // namespace moehub
