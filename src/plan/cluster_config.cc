#include "plan/cluster_config.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <set>

#include <fmt/core.h>

namespace moehub {
namespace {

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return {};
  return number;
}

template <typename Predicate>
std::vector<const NodeConfig*> select(const std::vector<NodeConfig>& nodes, Predicate wanted) {
  std::vector<const NodeConfig*> selected;
  for (const NodeConfig& node : nodes) {
    if (wanted(node)) selected.push_back(&node);
  }
  return selected;
}

}  // namespace

bool Endpoint::is_loopback() const {
  const bool numeric = host.find_first_not_of("0123456789.") == std::string::npos;
  return host == "localhost" || host == "::1" || (numeric && host.starts_with("127."));
}

std::string Endpoint::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

std::optional<Endpoint> Endpoint::parse(std::string_view text) {
  Endpoint endpoint;
  if (const size_t colon = text.rfind(':'); colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    const bool bracketed = host.starts_with('[') && host.ends_with(']');
    if (bracketed) host = host.substr(1, host.size() - 2);
    const auto allowed = [bracketed](unsigned char c) {
      return std::isalnum(c) || c == '.' || c == '-' || c == '_' || (bracketed && c == ':');
    };
    if (host.empty() || !std::ranges::all_of(host, allowed)) return {};
    endpoint.host = host;
    text.remove_prefix(colon + 1);
  }
  endpoint.port = parse_number<uint16_t>(text).value_or(0);
  if (endpoint.port == 0) return {};
  return endpoint;
}

std::optional<Share> Share::parse(std::string_view text) {
  const size_t slash = text.find('/');
  if (slash == std::string_view::npos) return {};
  const Share share{parse_number<uint32_t>(text.substr(0, slash)).value_or(0),
                    parse_number<uint32_t>(text.substr(slash + 1)).value_or(0)};
  if (share.numerator == 0 || share.numerator > share.denominator) return {};
  return share;
}

Endpoint NodeConfig::bound_link() const {
  return listen.host.empty() ? link : Endpoint{listen.host, listen.port != 0 ? listen.port : link.port};
}

// An API that has a host of its own, such as loopback, is not opened any wider.
Endpoint NodeConfig::bound_api() const {
  return api.host == link.host ? Endpoint{bound_link().host, api.port} : api;
}

std::string NodeConfig::machine_name() const {
  if (!machine.empty()) return machine;
  return link.is_loopback() ? name : link.host;
}

const NodeConfig* ClusterConfig::find(std::string_view name) const {
  const auto found = std::ranges::find(nodes, name, &NodeConfig::name);
  return found == nodes.end() ? nullptr : &*found;
}

const NodeConfig* ClusterConfig::find(NodeId id) const {
  const auto found = std::ranges::find(nodes, id, &NodeConfig::id);
  return found == nodes.end() ? nullptr : &*found;
}

std::vector<const NodeConfig*> ClusterConfig::coordinators(GroupId group) const {
  return select(nodes, [group](const auto& n) { return n.role == Role::kCoordinator && n.group == group; });
}

std::vector<const NodeConfig*> ClusterConfig::workers(GroupId group) const {
  return select(nodes,
                [group](const auto& n) { return n.role == Role::kWorker && !n.spare && n.group == group; });
}

std::vector<const NodeConfig*> ClusterConfig::spares() const {
  return select(nodes, [](const auto& n) { return n.spare; });
}

std::vector<GroupId> ClusterConfig::groups() const {
  std::set<GroupId> groups;
  for (const NodeConfig& node : nodes) {
    if (!node.spare) groups.insert(node.group);
  }
  return {groups.begin(), groups.end()};
}

std::vector<GroupId> ClusterConfig::groups_in_service() const {
  std::vector<GroupId> numbers = groups();
  std::erase_if(numbers, [this](GroupId group) { return is_standby(group); });
  return numbers;
}

const GroupConfig* ClusterConfig::find_group(GroupId group) const {
  const auto found = std::ranges::find(group_tables, group, &GroupConfig::number);
  return found == group_tables.end() ? nullptr : &*found;
}

GroupConfig& ClusterConfig::group_table(GroupId group) {
  const auto found = std::ranges::find(group_tables, group, &GroupConfig::number);
  return found == group_tables.end() ? group_tables.emplace_back(GroupConfig{group}) : *found;
}

const std::string& ClusterConfig::model_of(std::optional<GroupId> group) const {
  const GroupConfig* own = group ? find_group(*group) : nullptr;
  return own == nullptr || own->model.empty() ? model : own->model;
}

bool ClusterConfig::is_standby(GroupId group) const {
  const GroupConfig* own = find_group(group);
  return own != nullptr && own->standby;
}

uint32_t ClusterConfig::failure_domain(const NodeConfig& node, GroupId group) const {
  std::set<std::string_view> sites;
  for (const NodeConfig* worker : workers(group)) sites.insert(worker->site);
  return sites.size() >= kLeastSitesToSurvive ? node_id_of(node.site) : node.machine_id();
}

std::string ClusterConfig::url_of(const NodeConfig& node) const {
  const bool tls = node.role == Role::kCoordinator && !tls_certificate.empty();
  Endpoint reachable = node.api;
  if (reachable.host == "0.0.0.0" || reachable.host == "::") reachable.host = node.link.host;
  return fmt::format("{}://{}", tls ? "https" : "http", reachable.to_string());
}

std::string_view layout_name(std::optional<LayoutKind> kind) {
  if (!kind) return "auto";
  return *kind == LayoutKind::kPerLayer ? "per-layer" : *kind == LayoutKind::kSpans ? "spans" : "mixed";
}

std::string_view role_name(Role role) { return role == Role::kCoordinator ? "coordinator" : "worker"; }

std::optional<uint64_t> parse_byte_size(std::string_view text) {
  constexpr std::array<std::pair<std::string_view, double>, 10> kUnits{{{"", 1},
                                                                        {"B", 1},
                                                                        {"KB", 1e3},
                                                                        {"MB", 1e6},
                                                                        {"GB", 1e9},
                                                                        {"TB", 1e12},
                                                                        {"KiB", 0x1p10},
                                                                        {"MiB", 0x1p20},
                                                                        {"GiB", 0x1p30},
                                                                        {"TiB", 0x1p40}}};
  const size_t digits = std::min(text.find_first_not_of("0123456789."), text.size());
  const std::optional<double> number = parse_number<double>(text.substr(0, digits));
  text.remove_prefix(digits);
  if (text.starts_with(' ')) text.remove_prefix(1);
  const auto* unit = std::ranges::find(kUnits, text, [](const auto& entry) { return entry.first; });
  if (!number || unit == kUnits.end() || *number * unit->second > 0x1p53) return {};
  return static_cast<uint64_t>(*number * unit->second);
}

}  // namespace moehub
