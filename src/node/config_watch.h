#pragma once

#include <optional>
#include <string>

#include "api/keys/keys.h"
#include "base/files.h"
#include "node/roles.h"

namespace moehub {

// Follows a running node's cluster file, and knows which of its edits are in force. For one thread.
class ConfigWatch {
 public:
  explicit ConfigWatch(std::string file) : file_(std::move(file)) {}

  Result<ClusterConfig> read_at_start();
  bool has_changed() const { return file_version(file_) != version_; }
  // What the node that started as `spec` goes by from now on. Empty if it has to ignore the file.
  std::optional<ClusterConfig> read_again(const NodeSpec& spec,
                                          const std::function<Result<>(const ClusterConfig&)>& open_models);
  // Whether a coordinator's keys file has changed.
  bool read_keys_again(const NodeSpec& spec);
  NodeFacts facts(const NodeSpec& spec) const;

 private:
  Result<ClusterConfig> read();

  const std::string file_;
  FileVersion version_{};
  ClusterConfig at_start_;
  ClusterConfig latest_;  // as written, and not ignored
  std::string error_;
  FileVersion keys_version_{};
  uint64_t keys_digest_ = 0;
  std::vector<KeyEntry> keys_;  // that still work
  bool keys_unusable_ = false;
};

}  // namespace moehub
