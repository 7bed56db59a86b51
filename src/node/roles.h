#pragma once

#include <memory>

#include "model/model_folder.h"
#include "net/network.h"
#include "node/assembly.h"
#include "node/data_dir_lock.h"

namespace moehub {

class SuppliedWeights;

// A coordinator's or a worker's actors on real lanes, with the files and ports that they need.
class NodeRole {
 public:
  virtual ~NodeRole() = default;

  // On the main thread, while the lanes run.
  virtual void open_to_clients() {}
  virtual void close_to_clients() = 0;
  // Before reconfigure(). If it fails, the edit is ignored.
  virtual Result<> open_models(const ClusterConfig& /*edited*/) { return {}; }

  // On the control lane.
  virtual void reconfigure(const ClusterConfig& config) = 0;
  virtual void drain() = 0;
  virtual bool drained() = 0;
  // Whether it is working for streams. Asked about once a second.
  virtual bool is_busy() = 0;
};

// Both add their actors to a network that has not started. Stop it before destroying the role, and destroy
// it afterwards.
Result<std::unique_ptr<NodeRole>> open_coordinator(const NodeSpec& spec, const ModelFolder& model,
                                                   HubWeights weights, Network& network);
Result<std::unique_ptr<NodeRole>> open_worker(const NodeSpec& spec,
                                              std::shared_ptr<const SuppliedWeights> weights,
                                              Network& network, const DataDirLock& data_dir);

}  // namespace moehub
