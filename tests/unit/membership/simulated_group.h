#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "membership/membership.h"
#include "membership/worker_agent.h"
#include "model/presets.h"
#include "plan/planner.h"
#include "support/cluster_configs.h"
#include "support/sim_network.h"

namespace moehub {

class FakeHost final : public PartHost {
 public:
  explicit FakeHost(Clock& clock) : clock_(clock) {}

  void begin_load(PartId part) override { loading_ = {part, clock_.now() + load_time}; }
  std::optional<Result<>> finish_load() override {
    if (clock_.now() < loading_.second) return {};
    if (!fault.empty()) return fail(fault);
    if (lacking.contains(loading_.first)) return fail("its file is missing");
    EXPECT_TRUE(parts.insert(loading_.first).second);
    most_parts = std::max(most_parts, parts.size());
    return Result<>();
  }
  void drop(PartId part) override {
    EXPECT_EQ(parts.erase(part), 1);
    on_drop(part);
  }
  void set_draining(bool /*draining*/) override {}
  WorkerLoad load() const override {
    WorkerLoad load;
    for (const PartId part : parts)
      load.parts.push_back({part, streams, busy_us.contains(part) ? busy_us.at(part) : 0});
    return load;
  }
  uint64_t link_bytes() const override { return 0; }

  std::set<PartId> parts;
  size_t most_parts = 0;
  uint32_t streams = 0;
  std::map<PartId, uint64_t> busy_us;
  std::string fault;  // of every load
  std::set<PartId> lacking;
  Micros load_time = 10 * kMillisecond;
  std::function<void(PartId)> on_drop;

 private:
  Clock& clock_;
  std::pair<PartId, Micros> loading_;
};

// Every node of a cluster file, with real membership actors and no engine.
class SimulatedGroup {
 public:
  explicit SimulatedGroup(ClusterConfig cluster, uint64_t seed = 1,
                          ModelConfig served = find_preset("fernhollow").value())
      : model(std::move(served)),
        config(std::move(cluster)),
        layout(settle_layout(config, model).value()),
        network(seed) {}

  void start(const std::string& name) {
    const NodeConfig& node = *config.find(name);
    SimLane& lane = network.lane(Address::of(node.id()));
    Process& process = processes_[name];
    if (node.role == Role::kCoordinator) {
      process.membership =
          std::make_unique<Membership>(config, model, layout, lane, lane, network.random()());
      process.membership->set_state({.caught_up = true});
      process.api = std::make_unique<Mailbox>(network.lane(Address::of(node.id(), kFirstApiLane)));
      process.hub = std::make_unique<Mailbox>(network.lane(Address::of(node.id(), kFirstHubLane)));
      return lane.add(*process.membership);
    }
    process.host = std::make_unique<FakeHost>(lane);
    process.host->on_drop = [this](PartId part) {
      ++drops;
      EXPECT_GE(copies_of(part) + crashed_copies_[part], copies_left_by_a_drop) << "part " << part;
    };
    process.agent =
        std::make_unique<WorkerAgent>(config, layout, *process.host, lane, lane, network.random()());
    lane.add(*process.agent);
  }

  void start_all() {
    for (const NodeConfig& node : config.nodes) start(node.name);
    network.run_for(2 * kSecond);
  }

  void crash(const std::string& name) {
    if (processes_.at(name).host) {
      for (const PartId part : host(name).parts) ++crashed_copies_[part];
    }
    network.crash(node_id_of(name));
    processes_.erase(name);
  }

  void reconfigure() {
    for (auto& [name, process] : processes_) {
      process.agent ? process.agent->reconfigure(config) : process.membership->reconfigure(config);
    }
  }

  bool running(const std::string& name) const { return processes_.contains(name); }
  FakeHost& host(const std::string& name) { return *processes_.at(name).host; }
  WorkerAgent& agent(const std::string& name) { return *processes_.at(name).agent; }
  Membership& membership(const std::string& name = "c0") { return *processes_.at(name).membership; }
  Roster hub_roster(const std::string& name = "c0") { return processes_.at(name).hub->all<Roster>().back(); }

  std::vector<std::string> holders_of(PartId part) const {
    std::vector<std::string> names;
    for (const auto& [name, process] : processes_) {
      if (process.host && process.host->parts.contains(part)) names.push_back(name);
    }
    return names;
  }
  size_t copies_of(PartId part) const { return holders_of(part).size(); }
  std::vector<size_t> copies() const {
    std::vector<size_t> counts;
    for (PartId part = layout.kind == LayoutKind::kPerLayer; part < layout.part_count(); ++part) {
      counts.push_back(copies_of(part));
    }
    return counts;
  }

  template <typename Message>
  void send_to(const std::string& coordinator, Lane from, const Message& message) {
    const NodeId node = node_id_of(coordinator);
    network.lane(Address::of(node, from)).send(Address::of(node), message);
  }

  nlohmann::json status(const std::string& at = "c0") {
    return nlohmann::json::parse(ask<StatusReply>(at, StatusQuery{}).json);
  }
  nlohmann::json status_of(const std::string& name, const std::string& at = "c0") {
    const nlohmann::json whole = status(at);
    for (const auto& node : whole["nodes"]) {
      if (node["name"] == name) return node;
    }
    return {};
  }
  AdminReply command(AdminAction action, const std::string& node, const std::string& at = "c0") {
    return ask<AdminReply>(at, AdminCommand{0, action, node});
  }

  const ModelConfig model;
  ClusterConfig config;
  const Layout layout;
  SimNetwork network;
  uint32_t drops = 0;
  size_t copies_left_by_a_drop = 2;

 private:
  struct Process {
    std::unique_ptr<FakeHost> host;
    std::unique_ptr<WorkerAgent> agent;
    std::unique_ptr<Membership> membership;
    std::unique_ptr<Mailbox> api;
    std::unique_ptr<Mailbox> hub;
  };

  template <typename Reply, typename Question>
  Reply ask(const std::string& at, const Question& question) {
    Mailbox& api = *processes_.at(at).api;
    api.clear();
    send_to(at, kFirstApiLane, question);
    MOEHUB_CHECK(network.run_until([&] { return api.count<Reply>() > 0; }));
    return api.all<Reply>().front();
  }

  std::map<std::string, Process> processes_;
  // A copy may die between its confirmation and the drop that it allowed.
  std::map<PartId, size_t> crashed_copies_;
};

inline ClusterConfig fernhollow_cluster(LayoutKind kind = LayoutKind::kSpans, uint32_t workers = 15) {
  ClusterConfig config = cluster_of(workers, {10, 48});
  config.cut.kind = kind;
  return config;
}

}  // namespace moehub
