#include "admin/deploy/goal.h"

#include <filesystem>
#include <sstream>

#include <fmt/format.h>
#include <boost/algorithm/string.hpp>

#include "admin/certificates.h"
#include "admin/deploy/remote.h"
#include "admin/deployment.h"
#include "api/keys/keys.h"
#include "base/files.h"
#include "base/version.h"
#include "model/config_json.h"
#include "model/manifest.h"
#include "model/model_folder.h"
#include "node/link_setup.h"
#include "node/takeovers.h"
#include "plan/offers.h"
#include "plan/pools.h"

namespace moehub::deploy {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLargestFile = size_t{1} << 30;

bool is_in_etc(const fs::path& path) {
  return path.parent_path() == fs::path(kClusterFileOnHosts).parent_path();
}

std::vector<std::string> names_in_etc(const std::vector<std::string>& paths) {
  std::vector<std::string> names;
  for (const fs::path path : paths) {
    if (is_in_etc(path)) names.push_back(path.filename());
  }
  return names;
}

// What a node's host and a gateway's need between them.
std::vector<std::string> every_secret_file(const ClusterConfig& config) {
  std::vector<std::string> paths = secret_files_for(config, true, true);
  paths.push_back(gateway_secret_file(config));
  return paths;
}

Result<Package> read_package(const std::string& path) {
  constexpr const char* kDescribe =
      R"(dpkg-deb --show -- "$1" && dpkg-deb --fsys-tarfile -- "$1" | tar -xO ./usr/bin/moehub | sha256sum)";
  return read_file(path, kLargestFile).and_then([&](std::string contents) {
    return run_program({"sh", "-c", kDescribe, "-", path}).and_then([&](const auto& said) -> Result<Package> {
      Package package{std::move(contents)};
      std::string name;
      std::istringstream(said) >> name >> package.version >> package.program_hash;
      if (name != "moehub") return fail(fmt::format("{} is the package of {}, not of moehub", path, name));
      if (parse_release(package.version) > parse_release(std::string(program_version())))
        return fail(fmt::format("install {} on this machine first: only moehub {} knows how to upgrade to it",
                                path, package.version));
      return package;
    });
  });
}

Result<> read_files(const ClusterConfig& here, const std::string& cluster_file, Goal& goal) {
  const fs::path folder = fs::path(anchored(kClusterFileName, cluster_file)).parent_path();
  const std::vector<std::string> sources = every_secret_file(here);
  const std::vector<std::string> targets = every_secret_file(goal.config);
  for (size_t i = 0; i < sources.size(); ++i) {
    if (!is_in_etc(targets[i])) {
      if (sources[i] == targets[i] && fs::path(sources[i]).parent_path() != folder)
        continue;  // the hosts' own
      return fail(
          fmt::format("{} would not be found on the hosts: put it beside the cluster file, and name "
                      "it there without a folder",
                      sources[i]));
    }
    if (sources[i] == gateway_secret_file(here)) {
      if (Result<> updated = update_gateway_secret(here); !updated) return updated;
    }
    const Result<std::string> contents = read_file(sources[i]);
    if (!contents) return tl::unexpected(contents.error());
    goal.files[fs::path(targets[i]).filename()] = *contents;
    // Every node would refuse it, and then turn users away.
    if (sources[i] != here.keys_file) continue;
    if (const auto keys = read_keys(sources[i]); !keys) return tl::unexpected(keys.error());
  }
  for (const GroupId group : here.groups()) {
    const fs::path note = takeover_file(cluster_file, group);
    if (is_absent(note)) continue;
    const Result<std::string> contents = read_file(note);
    if (!contents) return tl::unexpected(contents.error());
    goal.files[note.filename()] = *contents;
  }
  return {};
}

// So that a gateway can start, and an empty node knows which model its path stands for.
Result<> read_small_files(const fs::path& folder, std::vector<std::pair<std::string, std::string>>& files) {
  const Result<Manifest> manifest = read_file(folder / "manifest.json").and_then(manifest_from_json);
  if (!manifest) return tl::unexpected(manifest.error());
  std::vector<std::string> names{"config.json"};
  if (!manifest->tokenizer_checksum.empty()) names.emplace_back("tokenizer.model");
  for (const auto& [name, checksum] : manifest->text_files) names.push_back(name);
  names.emplace_back("manifest.json");
  for (const std::string& name : names) {
    Result<std::string> contents = read_file(folder / name, kLargestFile);
    if (!contents) return tl::unexpected(contents.error());
    files.emplace_back(name, std::move(*contents));
  }
  return {};
}

Result<> read_models(const ClusterConfig& here, Goal& goal) {
  const std::vector<Offer> sources = offers_of(here);
  const std::vector<Offer> targets = offers_of(goal.config);
  if (sources.size() != targets.size()) return fail("the cluster file names one model folder in two ways");
  std::vector<std::optional<GroupId>> groups{std::nullopt};
  std::ranges::copy(here.groups(), std::back_inserter(groups));
  for (size_t i = 0; i < sources.size(); ++i) {
    const std::string& folder = sources[i].folder;
    if (is_absent(fs::path(folder) / "manifest.json")) continue;
    const Result<ModelFolder> model = open_model(folder);
    if (!model) return tl::unexpected(model.error());
    auto& [copy, files] = goal.models[targets[i].folder];
    if (Result<> read = read_small_files(folder, files); !read) return read;
    copy = describe_copy(files.front().second, files.back().second);
    for (const std::optional<GroupId> group : groups) {
      if (here.model_of(group) != folder) continue;
      ClusterConfig pool = pool_of(here, group);
      const Result<Layout> layout = settle_pool(pool, model->config);
      if (!layout) return fail("no node could start from this cluster file: " + layout.error().message);
    }
  }
  return {};
}

void check_certified_names(const ClusterConfig& here, Goal& goal) {
  if (here.tls_certificate.empty() || is_absent(here.tls_certificate)) return;
  std::vector<NodeConfig> servers;
  std::ranges::copy_if(here.nodes, std::back_inserter(servers),
                       [](const NodeConfig& node) { return node.role == Role::kCoordinator; });
  for (const std::string& gateway : goal.gateways)
    servers.push_back({.link = {host_in(gateway)}, .api = {host_in(gateway)}});
  for (const NodeConfig& server : servers) {
    if (const Result<> named = check_certificate(here, server); !named)
      goal.warnings.push_back(named.error().message);
  }
}

}  // namespace

ModelCopy describe_copy(std::string_view config, std::string_view manifest) {
  const Result<ModelConfig> model = config_from_json(config);
  const Result<Manifest> listing = manifest_from_json(manifest);
  if (!model || !listing) return {};
  ModelCopy copy{listing->fingerprint(*model)};
  for (const auto& [name, record] : listing->files) copy.listed_weights.insert(name);
  return copy;
}

Release parse_release(const std::string& version) {
  Release release{};
  char dot = 0;
  return std::istringstream(version) >> release[0] >> dot >> release[1] >> dot >> release[2] ? release
                                                                                             : Release{};
}

std::vector<std::string> Goal::files_for(bool has_node, bool serves_api) const {
  if (!has_node && !serves_api) return {};
  std::vector<std::string> names = names_in_etc(secret_files_for(config, has_node, serves_api));
  for (const GroupId group : config.groups()) {
    const std::string note = takeover_file(kClusterFileOnHosts, group).filename();
    if (has_node && files.contains(note)) names.push_back(note);
  }
  names.emplace_back(kClusterFileName);
  return names;
}

std::set<std::string> Goal::secrets() const {
  const std::vector<std::string> names = names_in_etc(every_secret_file(config));
  return {names.begin(), names.end()};
}

Result<Goal> read_goal(const std::string& cluster_file, const std::string& package) {
  Goal goal;
  const Result<std::string> text = read_file(cluster_file);
  const Result<ClusterConfig> here =
      text.and_then([&](const std::string& text) { return parse_cluster_config(text, cluster_file); });
  if (!here) return tl::unexpected(here.error());
  goal.files[kClusterFileName] = *text;
  return parse_cluster_config(*text, kClusterFileOnHosts)
      .and_then([&](ClusterConfig config) {
        goal.config = std::move(config);
        return read_gateways(cluster_file);
      })
      .and_then([&](std::vector<std::string> gateways) -> Result<> {
        goal.gateways = std::move(gateways);
        for (const NodeConfig& node : here->nodes) {
          if (Result<> plain = check_destination(node.link.host); !plain) return plain;
        }
        check_certified_names(*here, goal);
        return read_files(*here, cluster_file, goal);
      })
      .and_then([&] { return read_models(*here, goal); })
      .and_then([&]() -> Result<> {
        if (package.empty()) return {};
        return read_package(package).map([&](Package read) { goal.package = std::move(read); });
      })
      .map([&] { return std::move(goal); });
}

}  // namespace moehub::deploy
