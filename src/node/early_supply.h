#pragma once

#include <functional>
#include <memory>

#include "model/model_folder.h"
#include "node/assembly.h"
#include "node/model_supply.h"

namespace moehub {

// Fetches what a node needs before it can start. From the first need on, and until it is destroyed, it holds
// the node's link port, with no lane but the supply lane. For one thread at a time.
class EarlySupply {
 public:
  // Waits for about that long, and returns false if the start is called off.
  using Pause = std::function<bool(Micros)>;

  // Of `spec`, it needs only the name and the cluster file.
  EarlySupply(NodeSpec spec, Pause pause) : spec_(std::move(spec)), pause_(std::move(pause)) {}
  ~EarlySupply();

  // Nodes start in any order, so it waits for a holder of what is absent. For damage it asks only once.
  Result<ModelFolder> open_model(const std::string& folder);
  Result<> fetch(const FetchOrder& order);

 private:
  Result<> open_network();
  Result<> wait_for(const FetchOrder& order, bool is_patient);

  const NodeSpec spec_;
  const Pause pause_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<ModelSupply> supply_;
};

}  // namespace moehub
