#include "load/local_nodes.h"

#include <csignal>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/json_text.h"

namespace moehub {
namespace {

using nlohmann::json;

Result<json> read_nodes_json(const std::filesystem::path& path) {
  return read_file(path).and_then([&](const std::string& text) {
    return parse_json_object(text, SIZE_MAX).map_error([&](const Error& error) {
      return Error{fmt::format("{} {}", path.string(), error.message)};
    });
  });
}

Result<LocalNodes> parse_nodes(const std::filesystem::path& dir, const json& file) {
  LocalNodes local{.dir = dir, .model = file.at("model").get<std::string>(), .model_id = file.at("model_id")};
  if (file.at("api_key").is_string()) local.target.api_keys.push_back(file["api_key"]);
  json entries = file.at("nodes");
  if (file.contains("gateway")) {
    const Result<ApiEndpoint> endpoint = resolve_endpoint(file.at("gateway_url"));
    if (!endpoint) return tl::unexpected(endpoint.error());
    local.gateway = *endpoint;
    entries.push_back(file["gateway"]);
    entries.back().update({{"role", "gateway"}, {"group", nullptr}, {"data_dir", ""}});
  }
  for (const json& entry : entries) {
    LocalNode node{.name = entry.at("name"),
                   .argv = entry.at("argv").get<std::vector<std::string>>(),
                   .data_dir = entry.at("data_dir").get<std::string>(),
                   .log = entry.value("log", "/dev/null")};
    if (node.argv.empty()) return fail(fmt::format("{} has no argv in nodes.json", node.name));
    if (const json group = entry.value("group", json(0)); !group.is_null()) node.group = group.get<GroupId>();
    node.process = ProcessHandle::find(entry.at("pid"), node.argv);
    if (entry.at("role") == "coordinator") {
      const Result<ApiEndpoint> endpoint = resolve_endpoint(entry.at("url"));
      if (!endpoint) return tl::unexpected(endpoint.error());
      node.endpoint = local.target.endpoints.size();
      local.target.endpoints.push_back(*endpoint);
    }
    local.nodes.push_back(std::move(node));
  }
  return local;
}

}  // namespace

Result<LocalNodes> LocalNodes::open(const std::filesystem::path& dir) {
  const std::filesystem::path path = dir / "nodes.json";
  try {
    return read_nodes_json(path).and_then([&](const json& file) { return parse_nodes(dir, file); });
  } catch (const json::exception& error) {
    return fail(fmt::format("{}: {}", path.string(), error.what()));
  }
}

Result<LocalNode*> LocalNodes::find(const std::string& name) {
  const auto node = std::ranges::find(nodes, name, &LocalNode::name);
  if (node == nodes.end()) return fail(fmt::format("{}/nodes.json has no node '{}'", dir.string(), name));
  return &*node;
}

Result<> LocalNodes::restart(LocalNode& node) const {
  kill_node(node);
  Result<ProcessHandle> process = ProcessHandle::spawn(node.argv, node.log);
  if (!process) return tl::unexpected(process.error());
  node.process = std::move(*process);
  const std::filesystem::path path = dir / "nodes.json";
  return read_nodes_json(path).and_then([&](json file) {
    for (json& entry : file["nodes"]) {
      if (entry["name"] == node.name) entry["pid"] = node.process.pid();
    }
    if (gateway && &node == &nodes.back()) file["gateway"]["pid"] = node.process.pid();
    return write_file_atomically(path, file.dump(2) + "\n", 0600);
  });
}

void kill_node(const LocalNode& node) {
  node.process.signal(SIGKILL);
  while (!node.process.wait(kSecond)) continue;
}

}  // namespace moehub
