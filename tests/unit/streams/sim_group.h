#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include <spdlog/spdlog.h>

#include "streams/replica.h"
#include "support/memory_store.h"
#include "support/sim_network.h"

namespace moehub {

inline Token true_token(const StreamId& id, uint32_t index) { return (id.low * 31 + index * 7919) % 4096; }

// A replica on a simulated lane and disk, which remembers what its listener was told.
class SimMember final : public RecordListener {
 public:
  SimMember(SimNetwork& network, NodeId node, ReplicaOptions options)
      : node(node), network_(network), lane_(network.lane(Address::of(node))), options_(std::move(options)) {}

  void start() {
    store_ = std::make_unique<MemoryStore>(disk, lane_, network_.random()());
    replica_ = std::make_unique<Replica>(options_, lane_, lane_, *store_, *this, network_.random()());
    lane_.add(*replica_);
  }
  void crash() {
    network_.crash(node);
    replica_.reset();
    store_.reset();
    failures.clear();
  }
  bool is_up() const { return replica_ != nullptr; }
  // A call may queue work, so the lane gets a turn.
  Replica* operator->() {
    lane_.wake();
    return replica_.get();
  }
  const Replica& replica() const { return *replica_; }

  void on_opened(const StreamId& id) override { on_changed(id); }
  void on_open_failed(const StreamId& id, OpenFailure why) override {
    failures[id] = why;
    if (on_failure) on_failure(id, why);
  }
  void on_changed(const StreamId& id) override {
    if (on_view) on_view(*replica_->view(id));
  }

  const NodeId node;
  MemoryDisk disk;
  std::map<StreamId, OpenFailure> failures;
  std::function<void(const RecordView&)> on_view;
  std::function<void(const StreamId&, OpenFailure)> on_failure;

 private:
  SimNetwork& network_;
  SimLane& lane_;
  ReplicaOptions options_;
  std::unique_ptr<MemoryStore> store_;
  std::unique_ptr<Replica> replica_;
};

// Members 1 to `size`, not yet started.
inline std::vector<std::unique_ptr<SimMember>> make_members(SimNetwork& network, NodeId size,
                                                            ReplicaOptions options) {
  spdlog::set_level(spdlog::level::off);
  for (NodeId node = 1; node <= size; ++node) options.members.push_back(node);
  std::vector<std::unique_ptr<SimMember>> members;
  for (NodeId node = 1; node <= size; ++node)
    members.push_back(std::make_unique<SimMember>(network, node, options));
  return members;
}

inline Request make_request(Micros wall, uint32_t max_tokens) {
  return {.generation = {.prompt = {1, 2, 3}, .max_tokens = max_tokens},
          .created_wall = wall,
          .deadline_wall = wall + 3600 * kSecond};
}

}  // namespace moehub
