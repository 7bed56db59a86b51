#include "node/local/relocation.h"

#include <fmt/core.h>

#include "base/files.h"
#include "plan/config_changes.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLocationFile = "location";

bool lies_in(const fs::path& dir, const fs::path& path) {
  const fs::path relative = path.lexically_relative(dir);
  return !relative.empty() && *relative.begin() != "..";
}

fs::path last_location(const fs::path& dir, const ClusterConfig& config) {
  if (const Result<std::string> noted = read_file(dir / kLocationFile)) return *noted;
  // Up to 0.7.0 there was no note.
  const fs::path secret = config.secret_file;
  return fs::exists(dir / secret.filename()) ? secret.parent_path() : dir;
}

}  // namespace

Result<> follow_folder(const fs::path& dir, ClusterConfig& config) {
  const fs::path before = last_location(dir, config);
  if (fs::weakly_canonical(before) == dir) return {};
  for (std::string* path : paths_of(config)) {
    // A copy may lie in its original.
    if (!lies_in(before, *path) || (lies_in(before, dir) && lies_in(dir, *path))) continue;
    *path = dir / fs::path(*path).lexically_relative(before);
  }
  if (!fs::exists(before / "cluster.toml")) return {};
  for (const NodeConfig& node : config.nodes) {
    const fs::path records = fs::weakly_canonical(fs::path(node.data_dir) / "records");
    if (node.role != Role::kCoordinator || lies_in(dir, records)) continue;
    return fail(
        fmt::format("{} is a copy of {}, and {} keeps its streams outside it, in {}: copy them into this "
                    "folder, and change that data_dir in cluster.toml",
                    dir.string(), before.string(), node.name, records.string()));
  }
  return {};
}

Result<> note_location(const fs::path& dir) {
  return write_file_atomically(dir / kLocationFile, dir.string());
}

}  // namespace moehub
