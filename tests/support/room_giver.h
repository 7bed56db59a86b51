#pragma once

#include <map>
#include <set>

#include "protocol/driving.h"
#include "support/sim_network.h"

namespace moehub {

// Stands in for the part of a hub that finds cache room for new requests.
class RoomGiver final : public Actor {
 public:
  explicit RoomGiver(SimLane& lane) : lane_(lane) { lane.add(*this); }

  void on_message(const Envelope& envelope) override {
    envelope.handle<FindRoom>([&](const FindRoom& request) {
      waiting.insert(request.id);
      generation_hashes_[request.id] = CacheName::of(request.id, request.generation).generation_hash;
    });
    envelope.handle<GiveUpRoom>([&](const GiveUpRoom& order) { waiting.erase(order.id); });
  }

  Micros poll() override {
    if (is_full) return kNever;
    for (const StreamId& id : std::exchange(waiting, {}))
      lane_.send(Address::of(lane_.self().node()),
                 RoomFound{id, true, cached_tokens, generation_hashes_.at(id)});
    return kNever;
  }

  bool is_full = false;
  uint32_t cached_tokens = 0;
  std::set<StreamId> waiting;

 private:
  SimLane& lane_;
  std::map<StreamId, uint64_t> generation_hashes_;
};

}  // namespace moehub
