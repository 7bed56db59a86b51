#include "node/key_holders.h"

#include <set>
#include <sstream>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "groups/gossiper.h"

namespace moehub {

PastKeyHolders note_key_holders(const std::filesystem::path& data_dir, const ClusterConfig& config) {
  const std::filesystem::path file = data_dir / "key-holders";
  std::set<GroupId> groups;
  std::istringstream noted(read_file(file).value_or(""));
  for (GroupId group = 0; noted >> group;) groups.insert(group);
  const size_t known = groups.size();
  for (const GroupId group : key_holders_of(config)) groups.insert(group);
  if (groups.size() > known) {
    if (const Result<> saved = write_file_atomically(file, fmt::format("{}\n", fmt::join(groups, " ")));
        !saved)
      spdlog::warn("a restart may forget which groups have held keys: {}", saved.error().message);
  }
  return {{groups.begin(), groups.end()}};
}

}  // namespace moehub
