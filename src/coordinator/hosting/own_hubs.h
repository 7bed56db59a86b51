#pragma once

#include <vector>

#include "protocol/driving.h"

namespace moehub {

// This coordinator's hub lanes, as its own streams and its guests reach them.
class OwnHubs {
 public:
  OwnHubs(Transport& transport, uint32_t hub_lanes) : transport_(transport), untold_(hub_lanes) {}

  template <typename Order>
  void tell(const Order& order) {
    transport_.send(Address::of(transport_.self().node(), hub_lane_of(order.id, untold_.size())), order);
  }
  void note_saved(const SavedCount& saved) {
    untold_[hub_lane_of(saved.id, untold_.size()) - kFirstHubLane].streams.push_back(saved);
  }
  // Sends each lane one message for all the note_saved() since the last call.
  void tell_saved() {
    for (size_t hub = 0; hub < untold_.size(); ++hub) {
      if (untold_[hub].streams.empty()) continue;
      transport_.send(Address::of(transport_.self().node(), kFirstHubLane + hub), untold_[hub]);
      untold_[hub].streams.clear();
    }
  }

 private:
  Transport& transport_;
  std::vector<TokensSaved> untold_;
};

}  // namespace moehub
