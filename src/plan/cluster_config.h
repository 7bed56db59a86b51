#pragma once

// The one TOML file that describes a cluster; docs/reference/configuration.md lists its keys.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "plan/layout.h"
#include "plan/settings.h"

namespace moehub {

constexpr uint32_t kClusterFileVersion = 1;
// With fewer, one of them has a majority of the coordinators.
constexpr size_t kLeastSitesToSurvive = 3;

// "host:port" or "[::1]:port". A bare port means loopback.
struct Endpoint {
  std::string host = "127.0.0.1";
  uint16_t port = 0;  // 0: not listening

  bool is_loopback() const;
  std::string to_string() const;
  static std::optional<Endpoint> parse(std::string_view text);
  bool operator==(const Endpoint&) const = default;
};

// A fraction of the model's routed experts, written "10/48".
struct Share {
  uint32_t numerator = 1;
  uint32_t denominator = 1;

  static std::optional<Share> parse(std::string_view text);
  bool operator==(const Share&) const = default;
};

enum class Role : uint8_t { kCoordinator, kWorker };

struct NodeConfig {
  std::string name;
  Role role = Role::kWorker;
  GroupId group = 0;
  bool spare = false;   // a worker of no group, until one claims it
  std::string machine;  // optional; see machine_name()
  std::string site;     // optional
  Endpoint link;        // for other nodes
  Endpoint api;         // a coordinator's API; a worker's /metrics, which is optional
  Endpoint listen{""};  // what to bind, where that is not `link`; without a port, it keeps the link's
  std::string data_dir;
  uint64_t memory = uint64_t{4} << 30;  // bytes for weights and caches
  Share max_expert_share;
  uint32_t threads = 1;  // that share a large batch
  uint32_t speed = 100;  // relative to the other workers

  NodeId id() const { return node_id_of(name); }
  std::optional<GroupId> own_group() const { return spare ? std::nullopt : std::optional(group); }
  Endpoint bound_link() const;
  Endpoint bound_api() const;
  // `machine`, else the link's host; on loopback each process stands for a machine.
  std::string machine_name() const;
  uint32_t machine_id() const { return node_id_of(machine_name()); }
  bool operator==(const NodeConfig&) const = default;
};

// The numbers that decide a Layout. Whatever is absent or 0 is chosen by settle_layout (plan/planner.h).
struct Cut {
  std::optional<LayoutKind> kind;  // absent is "auto"
  uint32_t spans = 0;              // unused in the per-layer layout
  uint32_t shards_per_layer = 0;   // unused in the spans layout
  bool operator==(const Cut&) const = default;
};

// A [[models]] table.
struct ListedModel {
  std::string path;
  std::vector<std::string> aliases;
  bool operator==(const ListedModel&) const = default;
};

// A [[group]] table. What is empty or 0 follows the top level, as plan/pools.h works out.
struct GroupConfig {
  GroupId number = 0;
  std::string model;
  Cut cut;
  uint32_t hub_lanes = 0;
  uint32_t planned_streams = 0;
  bool standby = false;  // it takes only the new streams that no other group can
  bool operator==(const GroupConfig&) const = default;
};

struct ClusterConfig {
  // Paths are absolute once read: relative ones start from the cluster file's folder.
  std::string model;
  std::string secret_file;
  std::string keys_file;        // empty: no keys, which only a loopback API allows
  std::string tls_certificate;  // both or neither
  std::string tls_key;
  std::string tls_ca;                        // what our own commands trust; empty: the system's authorities
  std::vector<std::string> allowed_origins;  // whose pages may call the API from a browser
  double rtt_ms = 0;                         // injected, on top of what the links cost
  Cut cut;
  Settings settings;
  std::vector<NodeConfig> nodes;
  std::vector<ListedModel> models;
  std::vector<GroupConfig> group_tables;
  // The file has one_busy_copy = 1, a setting of versions 0.5 and 0.6 that has no effect. It is never
  // written.
  bool had_one_busy_copy = false;

  // Null if there is none. Pointers last until `nodes` changes.
  const NodeConfig* find(std::string_view name) const;
  const NodeConfig* find(NodeId id) const;
  // In the file's order. Spares belong to no group.
  std::vector<const NodeConfig*> coordinators(GroupId group) const;
  std::vector<const NodeConfig*> workers(GroupId group) const;
  std::vector<const NodeConfig*> spares() const;
  std::vector<GroupId> groups() const;  // ascending
  std::vector<GroupId> groups_in_service() const;
  // Null if it has no table.
  const GroupConfig* find_group(GroupId group) const;
  // Adds one if it has none.
  GroupConfig& group_table(GroupId group);
  // The folder. Spares, which have no group, have the top-level one.
  const std::string& model_of(std::optional<GroupId> group) const;
  bool is_standby(GroupId group) const;
  // Copies of a part go to different ones. It is the node's site if the group's workers stand on
  // kLeastSitesToSurvive or more, and otherwise its machine.
  uint32_t failure_domain(const NodeConfig& node, GroupId group) const;
  // "http://host:port", or https for a coordinator when TLS is set.
  std::string url_of(const NodeConfig& node) const;
  bool operator==(const ClusterConfig&) const = default;
};

// A file that is copied to other hosts must keep its relative paths. Models are told apart by their folders'
// paths, so even then a folder that is spelt in several ways gets the first of them.
enum class Paths : uint8_t { kAbsolute, kAsWritten };

// `written` as a node with the cluster file at `path` takes it.
std::string anchored(const std::string& written, const std::string& path);
// How `config` spells that model folder, or else `folder` itself.
std::string spelling_in(const ClusterConfig& config, const std::string& folder, const std::string& path);

// Errors read "FILE:LINE: KEY: what is wrong". `path` names the text in errors and anchors relative paths.
Result<ClusterConfig> parse_cluster_config(std::string_view text, const std::string& path,
                                           Paths paths = Paths::kAbsolute);
Result<ClusterConfig> read_cluster_config(const std::string& path, Paths paths = Paths::kAbsolute);
std::string format_cluster_config(const ClusterConfig& config);
// Replaces the file atomically, and keeps its comments.
Result<> write_cluster_config(const ClusterConfig& config, const std::string& path);

// Applies "key=value" for a top-level key ("layout=spans") or a setting ("retention_s=5"). "node.key=value"
// sets a key of the node with that name, "workers.key=value" of every worker, and "group1.key=value" of a
// [[group]] table.
Result<> apply_override(ClusterConfig& config, std::string_view assignment);
Result<> apply_overrides(ClusterConfig& config, const std::vector<std::string>& assignments);

// "per-layer", "spans", "mixed" or "auto".
std::string_view layout_name(std::optional<LayoutKind> kind);
std::string_view role_name(Role role);
// "32GiB", "500 MB" or plain bytes.
std::optional<uint64_t> parse_byte_size(std::string_view text);

}  // namespace moehub
