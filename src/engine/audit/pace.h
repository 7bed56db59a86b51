#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>

#include "engine/audit/kinds.h"

namespace moehub {

// How often a lane samples each kind of work, and which kinds nobody repeats.
class AuditPace {
 public:
  // Before the next sample, in a group where `sharers` nodes' samples hold each other up.
  Micros wait_after(SampleKind kind, int64_t sharers) {
    const bool is_bulk = kind_of_work(kind).is_bulk;
    of(kind).is_seen = true;
    int64_t kinds = 0;
    for (size_t other = 0; other < kSampleKinds; ++other)
      kinds += kinds_[other].is_seen && kKindsOfWork[other].is_bulk == is_bulk;
    return std::clamp(of(kind).cost * kWaitPerCost * kinds * sharers, is_bulk ? 0 : kShortestWait,
                      kind == SampleKind::kLongRow ? kLongestWaitForLongRow : kLongestWait);
  }
  // To both nodes.
  void note_cost(SampleKind kind, Micros cost) {
    of(kind).cost = std::min(cost, of(kind).cost * kMostRiseInCost);
  }

  // Of a sample that another machine has repeated, or that none could.
  void note_settled(SampleKind kind) { of(kind).unanswered = 0; }
  void note_unanswered(SampleKind kind, Micros now) {
    if (of(kind).unanswered++ == 0) of(kind).first_unanswered_at = now;
    of(kind).last_unanswered_at = now;
  }
  // The name of some kind whose samples have lately all gone unanswered, or nothing.
  std::string_view unaudited(Micros now) const {
    for (size_t kind = 0; const Kind& it : kinds_) {
      if (it.unanswered >= kFewestUnanswered && it.last_unanswered_at - it.first_unanswered_at >= kLapse &&
          now - it.last_unanswered_at < kLapseMemory)
        return kKindsOfWork[kind].name;
      ++kind;
    }
    return {};
  }

 private:
  // The bulk kinds share one part in this many of one thread's time, and the others another.
  static constexpr int64_t kWaitPerCost = 250;
  // A cheap sample costs more in wake-ups than any timer sees.
  static constexpr Micros kShortestWait = 250 * kMillisecond;
  static constexpr Micros kLongestWait = 30 * kSecond;
  static constexpr Micros kLongestWaitForLongRow = 600 * kSecond;
  // A thread that lost its core says nothing about the work.
  static constexpr int64_t kMostRiseInCost = 16;
  static constexpr uint32_t kFewestUnanswered = 3;
  static constexpr Micros kLapse = 20 * kSecond;
  static constexpr Micros kLapseMemory = 300 * kSecond;

  struct Kind {
    bool is_seen = false;
    Micros cost = kMillisecond;
    uint32_t unanswered = 0;  // in a row
    Micros first_unanswered_at = 0;
    Micros last_unanswered_at = 0;
  };

  Kind& of(SampleKind kind) { return kinds_[static_cast<size_t>(kind)]; }

  std::array<Kind, kSampleKinds> kinds_;
};

}  // namespace moehub
