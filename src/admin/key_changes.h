#pragma once

// What `moehub key` does: it edits the keys file, and has the cluster that uses the file confirm it.

#include <filesystem>
#include <string>

#include "admin/cluster_client.h"
#include "api/keys/keys.h"

namespace moehub {

struct KeyCommand {
  std::filesystem::path file;
  std::string name;
  // If it names no cluster, a cluster file beside the keys file may.
  ClusterAddress address;
  bool offline = false;  // only the file is edited
};

// Returns the key. Unless it is for the `same_user`, it fails for a name that the file or the cluster knows,
// or if the cluster may have run and cannot be asked.
Result<std::string> add_user(const KeyCommand& command, const KeyChange& terms, bool same_user);

// Both edit the file first, so it keeps the change even if they then fail, and both can be repeated. Once
// they succeed, what they took away is gone at every node.
Result<> change_user(const KeyCommand& command, const KeyChange& change);
Result<> revoke_user(const KeyCommand& command);

}  // namespace moehub
