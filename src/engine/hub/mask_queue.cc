#include "engine/hub/mask_queue.h"

#include <algorithm>

namespace moehub {

void MaskQueue::add(const HubStream& stream, ByteView hidden) {
  // Twice what it would wait if all were like it. So cheap masks overtake costly ones, but not for ever.
  const Micros patience = 2 * std::ssize(waiting_) * stream.last_mask_work / kWorkPerMicrosecond;
  waiting_.emplace(clock_.now() + patience, Waiting{Ticket::of(stream), {hidden.begin(), hidden.end()}});
}

Micros MaskQueue::poll() {
  if (waiting_.empty()) return kNever;
  const Micros now = clock_.now();
  paid_at_ = std::max(paid_at_, now - kMostWorkAtOnce / kWorkPerMicrosecond);
  while (!waiting_.empty() && paid_at_ <= now) {
    const auto next = waiting_.extract(waiting_.begin());
    // A stream that has since begun to recover computes its last row again.
    HubStream* stream = streams_.find(next.mapped().ticket);
    if (stream == nullptr) continue;
    const bool was_found_early = !next.mapped().hidden.empty() && !stream->matcher->allowed().empty();
    if (!was_found_early) {
      stream->last_mask_work = stream->matcher->find_allowed();
      paid_at_ += stream->last_mask_work / kWorkPerMicrosecond;
    }
    ready_(*stream, next.mapped().hidden);
  }
  return next_due();
}

}  // namespace moehub
