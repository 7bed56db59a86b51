#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "protocol/actor.h"
#include "sim/scenario.h"

namespace moehub {

struct BatchDone;
struct NextCalls;
struct SlicePlan;

// What workers in step owe to their streams and to each other. The first two rules concern only what one
// worker sends, so no fault excuses them.
// - slices: a stream that waits at a runner is not passed by one slice of a prompt after another.
// - spokesmen: a runner takes its promise back before it turns to another listener, who would else wait for
// it.
// - spokesmen: without faults, only a few workers of a wide team speak to all its servers.
class RoundChecks {
 public:
  RoundChecks(const Scenario& scenario, std::function<void(std::string)> violation)
      : scenario_(scenario), violation_(std::move(violation)) {}

  // Of every message, when it is sent.
  void observe(Address to, const Envelope& envelope);
  void note_crash(NodeId node) { runners_.erase(Address::of(node)); }

 private:
  struct Runner {
    // By hub and serial, the batches that it has made for itself, with the slices that it has led since.
    std::map<std::pair<Address, uint64_t>, std::set<uint64_t>> waiting;
    // By span, who has its promise: a spokesman, or nobody for all servers.
    std::map<PartId, Address> listeners;
  };

  void on_batch_done(Runner& runner, Address hub, const BatchDone& done);
  void on_plan(Runner& runner, const SlicePlan& plan);
  void on_promise(Runner& runner, Address listener, const NextCalls& next);

  const Scenario& scenario_;
  std::function<void(std::string)> violation_;
  std::map<Address, Runner> runners_;
  std::set<Address> speakers_;
};

}  // namespace moehub
