#pragma once

#include <functional>
#include <map>
#include <set>

#include "api/requests/open_request.h"

namespace moehub {

// One API lane's flex requests that have found no spare capacity. A coordinator holds a request for only
// `queue_timeout_s`, so the first few here are sent again and again, until they are saved. Keys take turns.
class FlexLine {
 public:
  // Null if that request has gone.
  using Find = std::function<OpenRequest*(ReaderId)>;

  FlexLine(const RequestLane& lane, Find find) : lane_(lane), find_(std::move(find)) {}

  // True if the request now waits, instead of being refused.
  bool keeps(OpenRequest& request, const Refused& refused);
  void on_opened(ReaderId id);
  // Call in each sweep.
  void look();
  uint32_t unsent() const { return waiters_.size() - sent_.size(); }

 private:
  struct Waiter {
    QueuePlaces::Place place;
    Refused refusal;
  };

  bool has_waited_enough(OpenRequest& request) const;
  void send_next();

  const RequestLane& lane_;
  const Find find_;
  std::map<ReaderId, Waiter> waiters_;
  // Each waiter is in one of these two.
  std::map<OwnerId, std::set<std::pair<int32_t, ReaderId>>> by_priority_;
  std::set<ReaderId> sent_;
  OwnerId last_owner_ = 0;
};

}  // namespace moehub
