#pragma once

#include <functional>
#include <map>

#include "api/erasing/erasure_watch.h"
#include "api/requests/reply.h"
#include "base/sleep_meter.h"
#include "groups/relay.h"

namespace moehub {

// Each request of a lane is looked at this often, so a revocation or an erasure reaches it within a second.
constexpr Micros kLongestSweepPeriod = 250 * kMillisecond;

class SlotHold;

// What the requests of one API lane share.
struct RequestLane {
  static constexpr uint32_t kUncounted = UINT32_MAX;

  const HttpLimits& http_limits() const { return front.options.listen.limits; }

  Front& front;
  const Clock& clock;
  const SleepMeter& sleep;
  Relay& relay;
  KeyLimits& key_limits;
  const ErasureWatch& erasures;
  // Sends an order of the lane's own with that client's key. Nobody hears its answer.
  const std::function<void(const Reading& clients, StreamOrder order,
                           std::function<void(bool succeeded)> done)>
      run_errand;

  std::map<StreamId, SlotHold*> polled;  // whose slots count for a poll
  size_t keeping_slots = 0;              // requests that stay for nothing else
  // As last heard, which in a lone group is only while a streamed list waits.
  uint32_t streams_in_cluster = kUncounted;
};

}  // namespace moehub
