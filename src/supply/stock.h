#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/files.h"
#include "plan/cluster_config.h"
#include "protocol/supply.h"

namespace moehub {

// The model that a node has started with.
struct RunningModel {
  std::string folder;
  uint64_t fingerprint = 0;
};

// What a node can give to others: the models in the folders that its cluster file lists, and the one that it
// runs. A peer's words only choose among those models' own files, and never become part of a path.
// Thread-safe, and the answers block on the disk.
class Stock {
 public:
  // `running` is empty while the node is starting.
  void configure(const ClusterConfig& config, const RunningModel& running);
  std::shared_ptr<const ClusterConfig> config() const;

  ThisModel answer(const WhichModel& question);
  TheseFiles answer(const WhichFiles& question);
  Chunk answer(const SendChunk& request);
  FileChecked answer(const CheckFile& request);
  // Frees what has not been used since the last call.
  void forget_unused();

 private:
  struct Listing {
    ClusterConfig config;
    RunningModel running;
    std::vector<std::string> folders;
  };
  struct Model;
  struct Remembered {
    std::shared_ptr<const Model> model;
    bool is_used = true;
  };

  std::shared_ptr<const Listing> listing() const;
  // Null if the folder describes none.
  std::shared_ptr<const Model> model_in(const std::string& folder);
  // The first model with that fingerprint that has the file.
  std::shared_ptr<const Model> model_with(uint64_t fingerprint, const std::string& name);

  mutable std::mutex mutex_;
  std::shared_ptr<const Listing> listing_ = std::make_shared<Listing>();
  std::map<std::string, Remembered> models_;  // by folder
};

}  // namespace moehub
