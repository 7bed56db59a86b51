// Reads, checks and writes the cluster file.

#include <algorithm>
#include <filesystem>
#include <map>

#include <fmt/format.h>

#include "base/files.h"
#include "plan/config_comments.h"
#include "plan/config_keys.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileBytes = 4 << 20;
// Older files and scripts have this setting, so it is accepted.
constexpr std::string_view kRetiredSetting = "one_busy_copy";

template <typename Owner>
const ConfigKey<Owner>* find_key(const std::vector<ConfigKey<Owner>>& keys, std::string_view name) {
  const auto found = std::ranges::find(keys, name, &ConfigKey<Owner>::name);
  return found == keys.end() ? nullptr : &*found;
}

template <typename Owner>
std::string key_names(const std::vector<ConfigKey<Owner>>& keys) {
  std::string names;
  for (const auto& key : keys) names += (names.empty() ? "" : ", ") + key.name;
  return names;
}

// Keeps the first mistake.
class ConfigReader {
 public:
  ConfigReader(const std::string& path, Paths paths) : path_(path), paths_(paths) {}

  Result<ClusterConfig> read(const toml::table& file) {
    if (file["version"].value_exact<int64_t>() != kClusterFileVersion) {
      complain(file, "version", fmt::format("must be {}, which this program reads", kClusterFileVersion));
    }
    read_table(file, cluster_keys(), config_, {"version", "settings", "node", "group", "models"});
    require(file, {"model", "secret_file", "node"});
    if (config_.tls_certificate.empty() != config_.tls_key.empty()) {
      complain(file, config_.tls_key.empty() ? "tls_certificate" : "tls_key",
               "needs both TLS files to be set");
    }
    for (std::string* file_path : {&config_.model, &config_.secret_file, &config_.keys_file,
                                   &config_.tls_certificate, &config_.tls_key, &config_.tls_ca}) {
      anchor(*file_path);
    }
    if (const auto* settings = file["settings"].as_table()) {
      read_table(*settings, setting_keys(), config_.settings, {kRetiredSetting});
      config_.had_one_busy_copy = (*settings)[kRetiredSetting] == 1;
    } else if (file.contains("settings")) {
      complain(file, "settings", "must be a [settings] table");
    }
    if (file["node"].is_array_of_tables()) {
      const toml::array& tables = *file["node"].as_array();
      for (const toml::node& table : tables) read_node(*table.as_table());
      check_groups(tables);
    } else {
      complain(file, "node", "must be [[node]] tables");
    }
    for (const toml::table* table : tables_in(file, "group")) read_group(*table);
    for (const toml::table* table : tables_in(file, "models")) read_model(*table);
    if (!mistake_.empty()) return fail(mistake_);
    return config_;
  }

 private:
  void complain(const toml::table& table, std::string_view key, std::string_view what) {
    if (!mistake_.empty()) return;
    const toml::node& place = table.contains(key) ? *table.get(key) : table;
    mistake_ = fmt::format("{}:{}: {}: {}", path_, place.source().begin.line, key, what);
  }

  void require(const toml::table& table, std::initializer_list<std::string_view> names) {
    for (const std::string_view name : names) {
      if (!table.contains(name) || table[name] == "") complain(table, name, "is missing");
    }
  }

  void anchor(std::string& file_path) const {
    if (!file_path.empty() && paths_ == Paths::kAbsolute) file_path = anchored(file_path, path_);
  }

  template <typename Owner>
  void read_table(const toml::table& table, const std::vector<ConfigKey<Owner>>& keys, Owner& owner,
                  std::initializer_list<std::string_view> read_elsewhere = {}) {
    for (const auto& [name, value] : table) {
      if (const auto* key = find_key(keys, name.str())) {
        if (!key->read(owner, value)) complain(table, name.str(), "must be " + key->expected);
      } else if (std::ranges::count(read_elsewhere, name.str()) == 0) {
        complain(table, name.str(), "is not a key here; those are " + key_names(keys));
      }
    }
  }

  void read_node(const toml::table& table) {
    NodeConfig& node = config_.nodes.emplace_back();
    read_table(table, node_keys(), node);
    require(table, {"name", "role", "link"});
    if (node.role == Role::kCoordinator) require(table, {"api"});
    if (node.spare && (node.role == Role::kCoordinator || table.contains("group"))) {
      complain(table, "spare", "is only for a worker without a group");
    }
    if (node.data_dir.empty()) node.data_dir = node.name;
    anchor(node.data_dir);

    const auto claim = [&](std::string_view key, const std::string& value) {
      const auto [user, fresh] = users_.emplace(value, node.name);
      if (!fresh) complain(table, key, fmt::format("clashes with that of node {}", user->second));
    };
    claim("name", fmt::format("id {}", node.id()));
    const auto on_its_host = [&node](const std::string& what) { return node.link.host + " " + what; };
    claim("link", on_its_host(fmt::to_string(node.link.port)));
    if (node.api.port != 0) claim("api", on_its_host(fmt::to_string(node.api.port)));
    claim("data_dir", on_its_host(node.data_dir));
    if (node.role == Role::kCoordinator && !(node.api.is_loopback() && node.bound_api().is_loopback()) &&
        config_.keys_file.empty()) {
      complain(table, "api", "is not on loopback, so keys_file must be set");
    }
  }

  std::vector<const toml::table*> tables_in(const toml::table& file, std::string_view key) {
    std::vector<const toml::table*> tables;
    if (file[key].is_array_of_tables()) {
      for (const toml::node& table : *file[key].as_array()) tables.push_back(table.as_table());
    } else if (file.contains(key)) {
      complain(file, key, fmt::format("must be [[{}]] tables", key));
    }
    return tables;
  }

  void read_group(const toml::table& table) {
    GroupConfig group;
    read_table(table, group_keys(), group);
    require(table, {"number"});
    anchor(group.model);
    if (!group.model.empty()) group.model = spelling_in(config_, group.model, path_);
    if (config_.find_group(group.number)) complain(table, "number", "is that of another [[group]] table");
    if (config_.coordinators(group.number).empty()) complain(table, "number", "is no node's group");
    config_.group_tables.push_back(std::move(group));
  }

  void read_model(const toml::table& table) {
    ListedModel& model = config_.models.emplace_back();
    read_table(table, model_keys(), model);
    require(table, {"path"});
    anchor(model.path);
    model.path = spelling_in(config_, model.path, path_);
  }

  void check_groups(const toml::array& tables) {
    if (config_.groups().empty()) complain(*tables[0].as_table(), "role", "no node is a coordinator");
    for (const GroupId group : config_.groups()) {
      const auto coordinators = config_.coordinators(group);
      const auto workers = config_.workers(group);
      const NodeConfig* last = coordinators.empty() ? workers.back() : coordinators.back();
      const toml::table& table = *tables[last - config_.nodes.data()].as_table();
      if (coordinators.size() % 2 == 0 || coordinators.size() > 5) {
        complain(
            table, "role",
            fmt::format("group {} has {} coordinators, and needs 1, 3 or 5", group, coordinators.size()));
      }
    }
    const auto works = [](const NodeConfig& node) { return node.role == Role::kWorker && !node.spare; };
    if (std::ranges::none_of(config_.nodes, works))
      complain(*tables.back().as_table(), "group", "no group has workers");
  }

  const std::string& path_;
  Paths paths_;
  ClusterConfig config_;
  std::map<std::string, std::string> users_;  // of each name, address and folder
  std::string mistake_;
};

template <typename Owner>
void write_table(const std::vector<ConfigKey<Owner>>& keys, const Owner& owner, std::string& out) {
  for (const auto& key : keys) {
    const std::string value = key.write(owner);
    if (value != key.write(Owner{}) || key.name == "role" || key.name == "number")
      out += fmt::format("{} = {}\n", key.name, value);
  }
}

template <typename Owner>
Result<> set_key(const ConfigKey<Owner>& key, Owner& owner, std::string_view text) {
  if (key.read(owner, toml::value<std::string>(text))) return {};
  try {
    if (key.read(owner, *toml::parse("value = " + std::string(text)).get("value"))) return {};
  } catch (const toml::parse_error&) {  // NOLINT(bugprone-empty-catch): the message below says more
  }
  return fail(fmt::format("{}: must be {}, not \"{}\"", key.name, key.expected, text));
}

}  // namespace

std::string anchored(const std::string& written, const std::string& path) {
  std::string absolute = (fs::absolute(path).parent_path() / written).lexically_normal();
  if (absolute.size() > 1 && absolute.ends_with('/')) absolute.pop_back();
  return absolute;
}

std::string spelling_in(const ClusterConfig& config, const std::string& folder, const std::string& path) {
  std::vector<std::string> spellings{config.model};
  for (const GroupConfig& group : config.group_tables) spellings.push_back(config.model_of(group.number));
  for (const ListedModel& model : config.models) spellings.push_back(model.path);
  spellings.push_back(folder);
  return *std::ranges::find(spellings, anchored(folder, path),
                            [&](const std::string& one) { return anchored(one, path); });
}

Result<ClusterConfig> parse_cluster_config(std::string_view text, const std::string& path, Paths paths) {
  for (size_t start = 0, line = 1; start < text.size(); ++line) {
    const size_t end = std::min(text.find('\n', start), text.size());
    if (end - start > kMaxLineBytes) {
      return fail(fmt::format("{}:{}: the line is longer than {} bytes", path, line, kMaxLineBytes));
    }
    start = end + 1;
  }
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    return fail(path + ":1: the file is UTF-16; save it as UTF-8");
  }
  try {
    return ConfigReader(path, paths).read(toml::parse(text));
  } catch (const toml::parse_error& error) {
    return fail(fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
}

Result<ClusterConfig> read_cluster_config(const std::string& path, Paths paths) {
  return read_file(path, kMaxFileBytes).and_then([&](const std::string& text) {
    return parse_cluster_config(text, path, paths);
  });
}

std::string format_cluster_config(const ClusterConfig& config) {
  std::string out = fmt::format("version = {}\n", kClusterFileVersion);
  write_table(cluster_keys(), config, out);
  out += "\n[settings]\n";
  write_table(setting_keys(), config.settings, out);
  for (const ListedModel& model : config.models) {
    out += "\n[[models]]\n";
    write_table(model_keys(), model, out);
  }
  for (const GroupConfig& group : config.group_tables) {
    if (group == GroupConfig{group.number}) continue;
    out += "\n[[group]]\n";
    write_table(group_keys(), group, out);
  }
  for (const NodeConfig& node : config.nodes) {
    out += "\n[[node]]\n";
    write_table(node_keys(), node, out);
  }
  return out;
}

Result<> write_cluster_config(const ClusterConfig& config, const std::string& path) {
  const std::string text = format_cluster_config(config);
  if (std::error_code ignored; !fs::exists(path, ignored)) return rewrite_file(path, text);
  return read_file(path, kMaxFileBytes).and_then([&](const std::string& replaced) {
    return rewrite_file(path, with_comments_of(replaced, text));
  });
}

Result<> apply_override(ClusterConfig& config, std::string_view assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos) return fail(fmt::format("\"{}\" is not key=value", assignment));
  const std::string_view value = assignment.substr(equals + 1);
  std::string_view name = assignment.substr(0, equals);
  if (name.starts_with("settings.")) name.remove_prefix(name.find('.') + 1);

  if (name == kRetiredSetting) return {};
  if (const auto* key = find_key(cluster_keys(), name)) return set_key(*key, config, value);
  if (const auto* key = find_key(setting_keys(), name)) return set_key(*key, config.settings, value);
  const size_t dot = name.find('.');
  if (dot == std::string_view::npos) {
    return fail(fmt::format("{}: is not a key; those are {}, {}", name, key_names(cluster_keys()),
                            key_names(setting_keys())));
  }
  const std::string_view whose = name.substr(0, dot);
  for (const GroupId group : config.groups()) {
    if (whose != fmt::format("group{}", group) || config.find(whose)) continue;
    const auto* key = find_key(group_keys(), name.substr(dot + 1));
    if (!key) return fail(fmt::format("{}: a group's keys are {}", name, key_names(group_keys())));
    return set_key(*key, config.group_table(group), value);
  }
  const auto* key = find_key(node_keys(), name.substr(dot + 1));
  if (!key) return fail(fmt::format("{}: a node's keys are {}", name, key_names(node_keys())));
  Result<> result = fail(fmt::format("{}: there is no node {}", name, whose));
  for (NodeConfig& node : config.nodes) {
    const bool meant = whose == node.name || whose == fmt::format("{}s", role_name(node.role));
    if (meant) result = set_key(*key, node, value);
  }
  return result;
}

Result<> apply_overrides(ClusterConfig& config, const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) {
    if (Result<> applied = apply_override(config, assignment); !applied) return applied;
  }
  return {};
}

}  // namespace moehub
