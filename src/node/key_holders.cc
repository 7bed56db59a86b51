#include "node/key_holders.h"

#include <set>
#include <sstream>

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "groups/gossiper.h"

namespace moehub {
namespace {

constexpr const char* kFile = "key-holders";

std::set<GroupId> noted_in(const std::filesystem::path& data_dir) {
  std::set<GroupId> groups;
  std::istringstream noted(read_file(data_dir / kFile).value_or(""));
  for (GroupId group = 0; noted >> group;) groups.insert(group);
  return groups;
}

// Leaves all that are then noted in `groups`.
Result<> add_to_note(const std::filesystem::path& data_dir, std::set<GroupId>& groups) {
  const std::set<GroupId> known = noted_in(data_dir);
  groups.insert(known.begin(), known.end());
  if (groups == known) return {};
  return write_file_atomically(data_dir / kFile, fmt::format("{}\n", fmt::join(groups, " ")));
}

}  // namespace

Result<> restore_key_holders(const std::filesystem::path& backup, const std::filesystem::path& data_dir) {
  std::set<GroupId> groups = noted_in(backup);
  return add_to_note(data_dir, groups);
}

PastKeyHolders note_key_holders(const std::filesystem::path& data_dir, const ClusterConfig& config) {
  std::set<GroupId> groups;
  for (const GroupId group : key_holders_of(config)) groups.insert(group);
  if (const Result<> saved = add_to_note(data_dir, groups); !saved)
    spdlog::warn("a restart may forget which groups have held keys: {}", saved.error().message);
  return {{groups.begin(), groups.end()}};
}

}  // namespace moehub
