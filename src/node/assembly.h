#pragma once

// The actors of each kind of lane, free of I/O: real nodes and the simulator both build them here. Everything
// passed by reference must outlive what it is passed to.

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/coordinator.h"
#include "engine/actors.h"
#include "engine/audit/sample_tray.h"
#include "membership/conviction_book.h"
#include "membership/membership.h"
#include "membership/worker_agent.h"
#include "streams/replication/counter_witness.h"
#include "streams/store/store.h"

namespace moehub {

// Nothing in moehub sets it. The tests link a program of their own that does.
Tampering& tampering_of_this_program();

struct NodeSpec {
  ClusterConfig config;  // from as_run_by(), so with the cut of `layout`
  Layout layout;
  ModelConfig model;
  uint64_t model_fingerprint = 0;
  std::string name;
  uint64_t seed = 0;      // differs at each start
  uint64_t takeover = 0;  // of a coordinator's group, from read_takeover()
  std::string model_folder;
  // Written to other nodes so far.
  std::function<uint64_t()> link_bytes = [] { return uint64_t{0}; };
  uint32_t newest_format = kNewestFormat;  // of the stream store; the simulator's upgrades raise it
  ConvictionHost convictions;
  std::function<std::shared_ptr<const TensorSource>()> open_model;  // as in AuditWeights
  Tampering tampering = tampering_of_this_program();

  const NodeConfig& self() const { return *config.find(name); }
};

using LoadedPart = std::shared_ptr<const PartWeights>;

// Reads and frees weights away from the lane. No call blocks.
class PartLoader {
 public:
  virtual ~PartLoader() = default;
  // One at a time.
  virtual void begin(PartId part) = 0;
  // Empty until that load has ended.
  virtual std::optional<Result<LoadedPart>> finish() = 0;
  virtual void discard(LoadedPart weights) = 0;
};

// A worker's only lane.
class WorkerActors final : private PartHost {
 public:
  WorkerActors(const NodeSpec& spec, Clock& clock, Transport& transport, PartLoader& loader,
               WitnessDisk& witness_disk, const EngineMachine& machine = {});

  // In the order in which to poll them.
  std::vector<Actor*> actors() {
    return {&book_, &agent_, auditor_.get(), head_.get(), experts_.get(), runner_.get(), &witness_, &delays_};
  }
  void reconfigure(const ClusterConfig& config);
  WorkerAgent& agent() { return agent_; }
  const Holdings& holdings() const { return holdings_; }
  const CounterWitness& witness() const { return witness_; }
  // Why the last load failed; empty after a success.
  const std::string& fault() const { return fault_; }

 private:
  void begin_load(PartId part) override;
  std::optional<Result<>> finish_load() override;
  void drop(PartId part) override;
  void set_draining(bool draining) override { holdings_.draining = draining; }
  WorkerLoad load() const override;
  uint64_t link_bytes() const override { return spec_.link_bytes(); }
  void leave_the_rest_for_caches();

  const NodeSpec& spec_;
  PartLoader& loader_;
  Holdings holdings_;
  PartId loading_ = 0;
  std::string fault_;
  LinkDelays delays_;
  SampleTray samples_;
  const EngineContext context_;
  std::unique_ptr<Actor> auditor_;
  std::unique_ptr<Actor> head_;
  std::unique_ptr<Actor> experts_;
  std::unique_ptr<Actor> runner_;
  WorkerAgent agent_;
  ConvictionBook book_;
  CounterWitness witness_;
};

// What a coordinator's hub lanes share.
struct HubWeights {
  HeadWeights head;
  LoadedPart span;  // only in the per-layer layout

  // Blocks.
  static Result<HubWeights> load(const TensorSource& source, const Layout& layout, unsigned threads = 1);
};

// One of a coordinator's settings.hub_lanes lanes, from kFirstHubLane up.
class HubActors {
 public:
  HubActors(const NodeSpec& spec, Clock& clock, Transport& transport, const HubWeights& weights,
            const Tokenizer* tokenizer, const EngineMachine& machine = {});

  std::vector<Actor*> actors();
  const Holdings& holdings() const { return holdings_; }

 private:
  Holdings holdings_;
  LinkDelays delays_;
  SampleTray samples_;
  const EngineContext context_;
  std::unique_ptr<Actor> auditor_;
  std::unique_ptr<Actor> hub_;
  std::unique_ptr<Actor> runner_;
};

// A coordinator's control lane.
class ControlActors {
 public:
  ControlActors(const NodeSpec& spec, Clock& clock, Transport& transport, Store& store);

  std::vector<Actor*> actors() { return {&book_, &coordinator_, &membership_}; }
  Membership& membership() { return membership_; }
  Coordinator& coordinator() { return coordinator_; }

 private:
  Membership membership_;
  Coordinator coordinator_;
  ConvictionBook book_;
};

}  // namespace moehub
