#include "admin/group_changes.h"

#include <algorithm>
#include <filesystem>
#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "admin/status_text.h"
#include "plan/offers.h"
#include "plan/pools.h"

namespace moehub {
namespace {

using nlohmann::json;

bool has(const auto& list, const auto& item) { return std::ranges::count(list, item) > 0; }

std::string next_name(char letter, const ClusterConfig& config) {
  uint64_t number = 0;
  for (const NodeConfig& node : config.nodes) {
    if (node.name[0] == letter)
      number = std::max<uint64_t>(number, std::strtoul(&node.name[1], nullptr, 10) + 1);
  }
  return fmt::format("{}{}", letter, number);
}

Result<json> status_of(GroupId group, const std::vector<json>& statuses) {
  const auto found =
      std::ranges::find_if(statuses, [&](const json& one) { return one.at("group") == group; });
  if (found == statuses.end()) return fail(fmt::format("the running nodes' file has no group {}", group));
  if (found->contains("error")) return fail(fmt::format("group {}: {}", group, found->value("error", "")));
  return *found;
}

Result<> check_file_is_followed(const std::vector<json>& statuses) {
  for (const json& status : statuses) {
    for (const json& node : status.value("nodes", json::array())) {
      if (const json error = node.value("config_error", json()); error.is_string())
        return fail(
            fmt::format("{} ignores the cluster file: {}", node.value("name", ""), error.get<std::string>()));
    }
  }
  return {};
}

Offer offer_of(const std::string& folder, const ClusterConfig& config) {
  const std::vector<Offer> offers = offers_of(config);
  return *std::ranges::find(offers, folder, &Offer::folder);
}

void add_alias(const std::string& alias, const std::string& folder, ClusterConfig& config) {
  if (has(offer_of(folder, config).aliases, alias)) return;
  const auto listed = std::ranges::find(config.models, folder, &ListedModel::path);
  (listed == config.models.end() ? config.models.emplace_back(ListedModel{folder}) : *listed)
      .aliases.push_back(alias);
}

Result<> check_computes_nothing(GroupId group, const json& status) {
  if (!is_on_standby(status)) return fail(fmt::format("group {} has not read that it is on standby", group));
  if (const int streams = status.value("running_streams", 0) + status.value("waiting_streams", 0);
      streams > 0)
    return fail(fmt::format("group {} is computing {} streams", group, streams));
  return {};
}

// Those whose readers have left are computed nowhere, but may yet be resumed.
Result<> check_none_unfinished(const json& models_status, const std::vector<json>& statuses,
                               const ClusterConfig& config) {
  for (const GroupId group : config.groups()) {
    const Result<json> status = status_of(group, statuses);
    if (!status) return tl::unexpected(status.error());
    const json counts = status->value("unfinished_streams", json());
    if (!counts.is_object()) return fail(fmt::format("group {} cannot count its unfinished streams", group));
    if (const int count = counts.value(models_status.value("model_fingerprint", ""), 0); count > 0) {
      return fail(fmt::format("group {} has {} unfinished streams of {}, which end within `deadline_s`",
                              group, count, models_status.value("model", "")));
    }
  }
  return {};
}

// A group with workers, if possible in service and with a model that answers to `name`.
GroupId heir_of(const std::string& name, const std::vector<json>& statuses, const ClusterConfig& config) {
  return std::ranges::max(config.groups(), {}, [&](GroupId group) {
    const bool has_name = status_of(group, statuses).value_or(json::object()).value("model", "") == name ||
                          has(offer_of(config.model_of(group), config).aliases, name);
    return std::tuple(!config.workers(group).empty(), !config.is_standby(group), has_name);
  });
}

}  // namespace

Result<> add_standby_groups(const ClusterConfig& design, ClusterConfig& config) {
  Settings shared = design.settings;
  for (const auto own : {&Settings::hub_lanes, &Settings::planned_streams, &Settings::key_groups})
    shared.*own = config.settings.*own;
  if (shared != config.settings)
    return fail("--set: of the settings, a group has only its own hub_lanes and planned_streams");
  const GroupId first = config.groups().back() + 1;
  ClusterConfig pool = design;
  for (NodeConfig& node : pool.nodes) {
    node.name = next_name(node.name[0], config);
    node.data_dir = std::filesystem::path(node.data_dir).replace_filename(node.name);
    node.group += first;
    config.nodes.push_back(node);
    config.group_table(node.group) = {.number = node.group, .model = design.model, .standby = true};
  }
  save_pool(pool, config);
  return {};
}

Result<> switch_groups(const std::vector<GroupId>& from, const std::vector<GroupId>& to,
                       const std::vector<json>& statuses, ClusterConfig& config) {
  if (Result<> followed = check_file_is_followed(statuses); !followed) return followed;
  ClusterConfig edited = config;
  for (const GroupId group : to) {
    const Result<json> status = status_of(group, statuses);
    if (!status) return tl::unexpected(status.error());
    if (status->at("coverage").at("complete") != true || status->at("health").at("serving") != true)
      return fail(fmt::format("group {} does not serve with its own workers", group));
    edited.group_table(group).standby = false;
  }
  for (const GroupId group : from) edited.group_table(group).standby = true;
  for (const GroupId group : from) {
    Offer leaving = offer_of(edited.model_of(group), edited);
    if (leaving.use == Offer::Use::kServed) continue;
    const Result<json> status = status_of(group, statuses);
    if (!status) return tl::unexpected(status.error());
    leaving.aliases.push_back(status->at("model"));
    std::erase(leaving.aliases, status_of(to.front(), statuses)->value("model", ""));
    for (const std::string& name : leaving.aliases) add_alias(name, edited.model_of(to.front()), edited);
  }
  // An earlier switch may have passed on the name of a model that is now in service again.
  for (const json& status : statuses) {
    if (edited.is_standby(status.at("group")) || edited.workers(status.at("group")).empty()) continue;
    for (ListedModel& model : edited.models) std::erase(model.aliases, status.value("model", ""));
  }
  config = std::move(edited);
  return {};
}

Result<> remove_workers(const std::vector<GroupId>& groups, const std::vector<json>& statuses,
                        ClusterConfig& config) {
  ClusterConfig edited = config;
  std::erase_if(edited.nodes, [&](const NodeConfig& node) {
    return node.role == Role::kWorker && !node.spare && has(groups, node.group);
  });
  for (const GroupId group : groups) {
    if (config.workers(group).empty()) continue;
    const Result<json> status = status_of(group, statuses);
    if (!status) return tl::unexpected(status.error());
    const bool is_last = offer_of(config.model_of(group), edited).use == Offer::Use::kOnlyRead;
    Result<> idle = check_computes_nothing(group, *status).and_then([&] {
      return is_last ? check_none_unfinished(*status, statuses, config) : Result<>();
    });
    if (!idle) return idle;
    if (pool_of(edited, std::nullopt).groups().empty())
      make_top_level(heir_of(status->at("model"), statuses, edited), edited);
  }
  config = std::move(edited);
  return {};
}

Result<> remove_coordinators(const std::vector<GroupId>& groups, const std::vector<json>& statuses,
                             ClusterConfig& config) {
  for (const GroupId group : groups) {
    const Result<json> status = status_of(group, statuses);
    if (!status) return tl::unexpected(status.error());
    if (const int streams = status->value("streams_away", 0); streams > 0)
      return fail(fmt::format("group {} is saving {} streams that other groups compute", group, streams));
  }
  std::set<std::string> unused;
  for (const GroupId group : groups) unused.insert(config.model_of(group));
  std::erase_if(config.nodes, [&](const NodeConfig& node) { return !node.spare && has(groups, node.group); });
  std::erase_if(config.group_tables, [&](const GroupConfig& table) { return has(groups, table.number); });
  for (const GroupId group : config.groups()) unused.erase(config.model_of(group));
  std::erase_if(config.models, [&](const ListedModel& model) { return has(unused, model.path); });
  return {};
}

}  // namespace moehub
