#pragma once

#include <functional>
#include <map>

#include "base/clock.h"
#include "engine/hub/hub_stream.h"

namespace moehub {

// Streams with a grammar wait here, between their token and their next draw, for the tokens that it allows.
// Masks get a bounded share of the lane, and cheap ones go first, so a costly schema delays only itself.
class MaskQueue {
 public:
  using Ready = std::function<void(const HubStream& stream, ByteView hidden)>;

  // In Matcher's steps, of about 12 ns. So masks take a fifth of the lane's time, and about 1 ms at once.
  static constexpr int64_t kWorkPerMicrosecond = 16;
  static constexpr int64_t kMostWorkAtOnce = 100'000;

  MaskQueue(const Clock& clock, HubStreams& streams, Ready ready)
      : clock_(clock), streams_(streams), ready_(std::move(ready)) {}

  // `hidden` is empty while the step is under way.
  void add(const HubStream& stream, ByteView hidden);
  // Returns next_due().
  Micros poll();
  Micros next_due() const { return waiting_.empty() ? kNever : paid_at_; }
  void add_waiting(std::vector<StreamId>& ids) const {
    for (const auto& [due, waiting] : waiting_) ids.push_back(waiting.ticket.id);
  }

 private:
  struct Waiting {
    Ticket ticket;
    Bytes hidden;
  };

  const Clock& clock_;
  HubStreams& streams_;
  Ready ready_;
  std::multimap<Micros, Waiting> waiting_;  // by when it is due
  Micros paid_at_ = 0;                      // when the work so far will have been within the share
};

}  // namespace moehub
