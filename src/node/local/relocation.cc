#include "node/local/relocation.h"

#include <map>

#include <fmt/core.h>

#include "base/files.h"
#include "node/link_setup.h"
#include "plan/config_changes.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLocationFile = "location";

bool lies_in(const fs::path& dir, const fs::path& path) {
  const fs::path relative = path.lexically_relative(dir);
  return !relative.empty() && *relative.begin() != "..";
}

// Each start of a coordinator changes this.
std::map<fs::path, uintmax_t> files_in(const fs::path& folder) {
  std::map<fs::path, uintmax_t> sizes;
  std::error_code ignored;
  for (const auto& file : fs::directory_iterator(folder, ignored))
    sizes[file.path().filename()] = file.file_size(ignored);
  return sizes;
}

// 0.7.0 ran a copy on its original's data, and left no note of where it ran.
Result<> check_up_to_date(const fs::path& dir, const fs::path& before, const ClusterConfig& named,
                          const ClusterConfig& own) {
  const Result<std::string> keys = read_file(named.keys_file);
  bool differs = keys && *keys != read_file(own.keys_file).value_or("");
  for (size_t i = 0; i < own.nodes.size(); ++i) {
    const auto theirs = files_in(fs::path(named.nodes[i].data_dir) / "records");
    differs |= !theirs.empty() && theirs != files_in(fs::path(own.nodes[i].data_dir) / "records");
  }
  if (!differs) return {};
  return fail(
      fmt::format("{0} is a copy of {1}, whose streams or keys have changed since. If this copy has been "
                  "run, it ran on those: "
                  "run {1} instead, or copy it again. To go on with the older ones here, run `touch {0}/{2}`",
                  dir.string(), before.string(), kLocationFile));
}

Result<> check_nothing_shared(const fs::path& dir, const fs::path& before, const ClusterConfig& config) {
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

// With one secret, a copy's nodes would be taken for the original's on any port that those had left free.
Result<> draw_own_secret(const fs::path& dir, ClusterConfig& config) {
  config.secret_file = dir / "secret";
  fs::remove(gateway_secret_file(config));
  return write_new_secret(config.secret_file);
}

}  // namespace

Result<> follow_folder(const fs::path& dir, ClusterConfig& config) {
  const Result<std::string> noted = read_file(dir / kLocationFile);
  fs::path before = noted.value_or("");
  if (const fs::path secret = config.secret_file; before.empty())
    before = fs::exists(dir / secret.filename()) ? secret.parent_path() : dir;
  if (fs::weakly_canonical(before) == dir) return {};
  const ClusterConfig named = config;
  for (std::string* path : paths_of(config)) {
    // A copy may lie in its original.
    if (!lies_in(before, *path) || (lies_in(before, dir) && lies_in(dir, *path))) continue;
    *path = dir / fs::path(*path).lexically_relative(before);
  }
  return check_nothing_shared(dir, before, config)
      .and_then([&] { return noted ? Result<>() : check_up_to_date(dir, before, named, config); })
      .and_then([&] { return draw_own_secret(dir, config); })
      .map([&] {
        fmt::print(stderr, "this folder was {}; it now runs on its own data, with a new secret\n",
                   before.string());
      });
}

Result<> note_location(const fs::path& dir) {
  return write_file_atomically(dir / kLocationFile, dir.string());
}

}  // namespace moehub
