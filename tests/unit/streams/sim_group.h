#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include <spdlog/spdlog.h>

#include "streams/replica.h"
#include "streams/store/recovery.h"
#include "support/memory_store.h"
#include "support/sim_network.h"

namespace moehub {

inline Token true_token(const StreamId& id, uint32_t index) { return (id.low * 31 + index * 7919) % 4096; }

// A replica on a simulated lane and disk, which remembers what its listener was told.
class SimMember final : public RecordListener, private Transport {
 public:
  SimMember(SimNetwork& network, NodeId node, ReplicaOptions options)
      : node(node), network_(network), lane_(network.lane(Address::of(node))), options_(std::move(options)) {}

  void start() {
    Transport& transport = *this;
    store_ = std::make_unique<MemoryStore>(disk, lane_, network_.random()());
    if (page) store_->set_host_page(page);
    replica_ = std::make_unique<Replica>(options_, lane_, transport, *store_, *this, network_.random()());
    lane_.add(*replica_);
  }
  void crash() {
    network_.crash(node);
    replica_.reset();
    store_.reset();
    failures.clear();
  }
  // For its next start.
  ReplicaOptions& options() { return options_; }
  bool is_up() const { return replica_ != nullptr; }
  // A call may queue work, so the lane gets a turn.
  Replica* operator->() {
    lane_.wake();
    return replica_.get();
  }
  MemoryStore& store() { return *store_; }
  const Replica& replica() const { return *replica_; }

  void on_opened(const StreamId& id) override { on_changed(id); }
  void on_open_failed(const StreamId& id, OpenFailure why) override {
    failures[id] = why;
    if (on_failure) on_failure(id, why);
  }
  void on_changed(const StreamId& id) override {
    if (on_view) on_view(*replica_->view(id));
  }

  void on_restarted() override { ++restarts; }

  const NodeId node;
  uint32_t restarts = 0;
  MemoryDisk disk;
  std::shared_ptr<HostPage> page;  // without one, each start follows a reboot
  // What it sends of these kinds to these members is lost without notice.
  std::set<std::pair<NodeId, MessageKind>> muted;
  std::map<StreamId, OpenFailure> failures;
  std::function<void(const RecordView&)> on_view;
  std::function<void(const StreamId&, OpenFailure)> on_failure;

 private:
  Address self() const override { return lane_.self(); }
  void send_bytes(Address to, MessageKind kind, ByteView body) override {
    if (!muted.contains({to.node(), kind})) lane_.send_bytes(to, kind, body);
  }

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

// The length of each record that a start from this disk would find.
inline std::map<StreamId, uint32_t> stored_lengths(MemoryDisk disk) {
  struct Hurry : Clock {
    Micros now() const override { return time += kSecond; }
    Micros wall() const override { return time; }
    mutable Micros time = 0;
  } clock;
  MemoryStore store(disk, clock, 1);
  std::map<StreamId, uint32_t> lengths;
  recover(store, {ReplicaOptions{}.retention}, [&](const Result<Recovered>& found) {
    found.value().ended.for_each(
        [&](const StreamId& id, const EndedEntry& entry) { lengths[id] = entry.length; });
    for (const auto& [id, record] : found.value().unfinished) lengths[id] = record.length();
  });
  store.poll();
  return lengths;
}

inline Request make_request(Micros wall, uint32_t max_tokens) {
  return {.generation = {.prompt = {1, 2, 3}, .max_tokens = max_tokens},
          .created_wall = wall,
          .deadline_wall = wall + 3600 * kSecond};
}

}  // namespace moehub
