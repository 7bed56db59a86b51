#pragma once

#include <functional>

#include "groups/lookout.h"
#include "groups/relay.h"
#include "sim/cluster.h"
#include "sim/own_group_only.h"

namespace moehub {

constexpr NodeId kGatewayNode = 2;
// A second gateway, whose clients come through its Readers.
constexpr NodeId kApiGatewayNode = 3;

// A gateway's real actors. Its readers' messages come out as if from a control lane, and it checks what a
// client that cannot resume relies on.
class SimGateway final : private RelayListener {
 public:
  SimGateway(SimCluster& cluster, std::function<void(const Envelope&)> deliver);

  SimLane& lane() { return lane_; }
  void begin(StreamOrder request);
  void detach(ReaderId reader);

 private:
  void on_moved(ReaderId reader, const StreamId& id) override;
  void on_opened(Opened opened, Micros as_of) override;
  void on_delivered(const Delivered& delivered, Micros as_of) override;
  void on_ended(const Ended& ended, Micros as_of) override;
  void on_refused(const Refused& refused) override;
  template <typename Message>
  void pass_on(const Message& message);

  SimCluster& cluster_;
  const std::function<void(const Envelope&)> deliver_;
  SimLane& lane_;
  Lookout lookout_;
  Relay relay_;
  OwnGroupOnly own_group_only_{relay_};
  std::map<ReaderId, Trip> trips_;
  std::map<ReaderId, uint32_t> lengths_;  // of the readers that are open
};

}  // namespace moehub
