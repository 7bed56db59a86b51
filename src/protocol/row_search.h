#pragma once

// Which group has the most of a stream's cache rows. These questions hold nothing and are never repeated:
// whatever goes wrong, some rows are computed twice.

#include <algorithm>

#include "protocol/caches.h"

namespace moehub {

// Names one question across the cluster.
struct SurveyId {
  NodeId keeper = 0;
  uint64_t serial = 0;
  auto operator<=>(const SurveyId&) const = default;
};

// How long a hub waits for its runners: a small part of the time that computing the blocks would take.
constexpr Micros patience_for_rows(size_t blocks) {
  const auto count = static_cast<Micros>(blocks);
  return std::min(8 * count, 100 + count / 8) * kMillisecond;
}

// From a stream's keeper to a control lane, and from there to one of its hubs.
struct AskRows {
  static constexpr MessageKind kKind = 0x0146;
  SurveyId question;
  std::vector<BlockName> names;
};

// Back the same way.
struct RowsHeld {
  static constexpr MessageKind kKind = 0x0147;
  SurveyId question;
  uint32_t blocks = 0;  // after which the stream could start, now or once an earlier prompt has got that far
};

// From that hub to each of its runners.
struct OfferRows {
  static constexpr MessageKind kKind = 0x0148;
  SurveyId question;
  std::vector<BlockName> names;
};

struct RowsOffered {
  static constexpr MessageKind kKind = 0x0149;
  SurveyId question;
  std::vector<SpanOffer> offers;  // of the spans that have any
  uint32_t coming_blocks = 0;     // if it is their usher
};

}  // namespace moehub
