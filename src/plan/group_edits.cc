#include "plan/group_edits.h"

#include <algorithm>
#include <filesystem>

#include <fmt/format.h>

#include "plan/pools.h"

namespace moehub {
namespace {

using Names = std::vector<std::string>;
using Folders = std::vector<std::string>;

bool has(const auto& list, const auto& item) { return std::ranges::count(list, item) > 0; }

Offer offer_of(const std::string& folder, const ClusterConfig& config) {
  const std::vector<Offer> offers = offers_of(config);
  const auto found = std::ranges::find(offers, folder, &Offer::folder);
  return found == offers.end() ? Offer{folder, Offer::Use::kOnlyRead} : *found;
}

bool is_served(const std::string& folder, const ClusterConfig& config) {
  return offer_of(folder, config).use == Offer::Use::kServed;
}

void add_alias(const std::string& alias, const std::string& folder, ClusterConfig& config) {
  if (has(offer_of(folder, config).aliases, alias)) return;
  const auto listed = std::ranges::find(config.models, folder, &ListedModel::path);
  (listed == config.models.end() ? config.models.emplace_back(ListedModel{folder}) : *listed)
      .aliases.push_back(alias);
}

// A table that is left empty goes, unless it alone keeps its model's streams readable.
void erase_alias(const std::string& alias, const std::string& folder, ClusterConfig& config) {
  for (ListedModel& model : config.models) {
    if (model.path == folder) std::erase(model.aliases, alias);
  }
  if (std::ranges::any_of(config.groups(), [&](GroupId group) { return config.model_of(group) == folder; }))
    std::erase(config.models, ListedModel{folder});
}

Folders models_of(const std::vector<GroupId>& groups, const ClusterConfig& config) {
  Folders folders;
  for (const GroupId group : groups) {
    if (!has(folders, config.model_of(group))) folders.push_back(config.model_of(group));
  }
  return folders;
}

// One with workers, and if possible in service.
GroupId best_group_of(const std::string& folder, const ClusterConfig& config) {
  return std::ranges::max(config.groups(), {}, [&](GroupId group) {
    return std::tuple(!config.workers(group).empty(), config.model_of(group) == folder,
                      !config.is_standby(group));
  });
}

// Names that `meant` lacks may come or go.
Result<ClusterConfig> if_it_leads_as(const NameMap& meant, const OwnNames& own, ClusterConfig edited) {
  NameMap result = names_in(edited, own);
  for (const auto& [name, folder] : meant.folders) {
    if (const std::string& other = result.folders[name]; other != folder) {
      return fail(
          fmt::format("the name {} would lead to {}, and not to {}; change the [[models]] aliases first",
                      name, other.empty() ? "no model" : other, folder));
    }
  }
  if (!meant.default_folder.empty() && result.default_folder != meant.default_folder) {
    return fail(fmt::format("requests that name no model would go to {}, and not to {}",
                            result.default_folder, meant.default_folder));
  }
  return edited;
}

// By each model that leaves service.
Result<std::map<std::string, std::string>> heirs_among(const Folders& from, const Folders& to,
                                                       const ClusterConfig& edited) {
  std::map<std::string, std::string> heirs;
  for (size_t place = 0; place < from.size(); ++place) {
    if (is_served(from[place], edited)) continue;
    if (from.size() > 1 && to.size() > 1 && from.size() != to.size())
      return fail("--from and --to have different numbers of models; switch one model at a time");
    heirs[from[place]] = to[std::min(place, to.size() - 1)];
  }
  return heirs;
}

// What a model gets as it goes into service. It takes its own name from a model in service only if it would
// else have none, and that is not called so too.
Names claims_of(const Offer& coming, const OwnNames& own, const ClusterConfig& before) {
  const std::string& name = own.at(coming.folder);
  const std::string holder = names_in(before, own).folders.at(name);
  Names claims = coming.aliases;
  if (!is_served(holder, before) || (claims.empty() && own.at(holder) != name)) claims.push_back(name);
  return claims;
}

// From the models that have stood in for it. One that has only such names had them earlier still.
void take_back(const Names& claims, const std::string& folder, const ClusterConfig& before,
               ClusterConfig& edited) {
  const auto is_claimed = [&](const std::string& alias) { return has(claims, alias); };
  for (const Offer& other : offers_of(before)) {
    const bool came_first =
        other.use != Offer::Use::kServed && std::ranges::all_of(other.aliases, is_claimed);
    if (other.folder == folder || came_first) continue;
    for (const std::string& name : claims) erase_alias(name, other.folder, edited);
  }
}

// `folder` must be in service.
void give(const std::string& name, const std::string& folder, ClusterConfig& config) {
  for (const Offer& other : offers_of(config)) {
    if (other.use == Offer::Use::kServed && other.folder != folder) erase_alias(name, other.folder, config);
  }
  add_alias(name, folder, config);
}

// The order of the offers settles a name that several have, and changes with an edit.
void pin_strays(const NameMap& meant, const OwnNames& own, ClusterConfig& edited) {
  NameMap result = names_in(edited, own);
  for (const auto& [name, folder] : meant.folders) {
    if (result.folders[name] != folder && is_served(folder, edited)) give(name, folder, edited);
  }
  if (!meant.default_folder.empty() && names_in(edited, own).default_folder != meant.default_folder)
    make_top_level(best_group_of(meant.default_folder, edited), edited);
}

std::string next_name(char letter, const ClusterConfig& config) {
  uint64_t number = 0;
  for (const NodeConfig& node : config.nodes) {
    if (node.name[0] == letter)
      number = std::max<uint64_t>(number, std::strtoul(&node.name[1], nullptr, 10) + 1);
  }
  return fmt::format("{}{}", letter, number);
}

}  // namespace

Result<ClusterConfig> with_standby_groups(const ClusterConfig& design, const OwnNames& own,
                                          const ClusterConfig& config) {
  Settings shared = design.settings;
  for (const auto key : {&Settings::hub_lanes, &Settings::planned_streams, &Settings::key_groups})
    shared.*key = config.settings.*key;
  if (shared != config.settings)
    return fail("--set: of the settings, a group has only its own hub_lanes and planned_streams");
  const GroupId first = config.groups().back() + 1;
  ClusterConfig edited = config;
  ClusterConfig pool = design;
  for (NodeConfig& node : pool.nodes) {
    node.name = next_name(node.name[0], edited);
    node.data_dir = std::filesystem::path(node.data_dir).replace_filename(node.name);
    node.group += first;
    edited.nodes.push_back(node);
    edited.group_table(node.group) = {.number = node.group, .model = design.model, .standby = true};
  }
  save_pool(pool, edited);
  return if_it_leads_as(names_in(config, own), own, std::move(edited));
}

Result<ClusterConfig> switched(const std::vector<GroupId>& from, const std::vector<GroupId>& to,
                               const OwnNames& own, const ClusterConfig& config) {
  ClusterConfig edited = config;
  for (const GroupId group : to) edited.group_table(group).standby = false;
  for (const GroupId group : from) edited.group_table(group).standby = true;
  const auto heirs = heirs_among(models_of(from, config), models_of(to, config), edited);
  if (!heirs) return tl::unexpected(heirs.error());

  const NameMap before = names_in(config, own);
  NameMap meant = before;
  for (const auto& [folder, heir] : *heirs) {
    if (before.default_folder == folder) meant.default_folder = heir;
    for (const auto& [name, holder] : before.folders) {
      if (holder == folder) {
        meant.folders[name] = heir;
        add_alias(name, folder, edited);
      } else if (is_served(folder, config)) {
        erase_alias(name, folder, edited);
      }
    }
  }
  for (const std::string& folder : models_of(to, config)) {
    if (is_served(folder, config)) continue;
    const Names claims = claims_of(offer_of(folder, config), own, config);
    if (folder == config.model || (!is_served(config.model, edited) &&
                                   has(offer_of(folder, config).aliases, top_level_name(config, own))))
      meant.default_folder = folder;
    take_back(claims, folder, config, edited);
    for (const std::string& name : claims) {
      meant.folders[name] = folder;
      const std::string& holder = before.folders.at(name);
      if (!is_served(holder, config) || has(models_of(from, config), holder)) continue;
      // A switch back would pass it on with the rest.
      if (!from.empty()) {
        return fail(fmt::format(
            "{} would also take the name {} from {}; if it should, first switch to it without --from", folder,
            name, holder));
      }
      // Releases up to 0.12.0 did not note whose a name had been.
      if (own.at(holder) == name && own.at(folder) != name && has(offer_of(holder, config).aliases, name)) {
        return fail(
            fmt::format("{} is the name of {}, and an alias of both that and {}; delete one of those aliases",
                        name, holder, folder));
      }
    }
  }
  for (const auto& [name, folder] : meant.folders) {
    if (before.folders.at(name) != folder) give(name, folder, edited);
  }
  pin_strays(meant, own, edited);
  return if_it_leads_as(meant, own, std::move(edited));
}

Result<ClusterConfig> without_workers(const std::vector<GroupId>& groups, const OwnNames& own,
                                      const ClusterConfig& config) {
  ClusterConfig edited = config;
  std::erase_if(edited.nodes, [&](const NodeConfig& node) {
    return node.role == Role::kWorker && !node.spare && has(groups, node.group);
  });
  if (edited == config) return edited;
  const auto goes = [&](const std::string& folder) {
    return offer_of(folder, edited).use == Offer::Use::kOnlyRead;
  };
  const NameMap before = names_in(config, own);
  NameMap meant = before;
  for (const auto& [name, folder] : before.folders) {
    if (!goes(folder)) continue;
    meant.folders.erase(name);
    for (const Offer& other : offers_of(config)) erase_alias(name, other.folder, edited);
  }
  if (goes(meant.default_folder)) meant.default_folder = names_in(edited, own).default_folder;
  if (pool_of(edited, std::nullopt).groups().empty())
    make_top_level(best_group_of(meant.default_folder, edited), edited);
  pin_strays(meant, own, edited);
  return if_it_leads_as(meant, own, std::move(edited));
}

Result<ClusterConfig> without_coordinators(const std::vector<GroupId>& groups, const OwnNames& own,
                                           const ClusterConfig& config) {
  ClusterConfig edited = config;
  std::erase_if(edited.nodes, [&](const NodeConfig& node) { return !node.spare && has(groups, node.group); });
  std::erase_if(edited.group_tables, [&](const GroupConfig& table) { return has(groups, table.number); });
  std::erase_if(edited.models,
                [gone = models_of(groups, config), left = models_of(edited.groups(), edited)](
                    const ListedModel& model) { return has(gone, model.path) && !has(left, model.path); });
  const NameMap meant = names_in(config, own);
  pin_strays(meant, own, edited);
  // A switch between namesakes has made the name an alias too.
  for (const Offer& offer : offers_of(edited)) {
    if (offer.use != Offer::Use::kServed) continue;
    ClusterConfig plainer = edited;
    erase_alias(own.at(offer.folder), offer.folder, plainer);
    if (names_in(plainer, own) == meant) edited = std::move(plainer);
  }
  return if_it_leads_as(meant, own, std::move(edited));
}

void let_aliases_follow_groups(const ClusterConfig& before, ClusterConfig& edited) {
  for (const GroupId group : before.groups()) {
    const Offer old = offer_of(before.model_of(group), before);
    if (old.aliases.empty() || edited.workers(group).empty() ||
        offer_of(old.folder, edited).use != Offer::Use::kOnlyRead)
      continue;
    for (const std::string& alias : offer_of(old.folder, edited).aliases) {
      add_alias(alias, edited.model_of(group), edited);
      erase_alias(alias, old.folder, edited);
    }
  }
  std::erase_if(edited.models, [&](const ListedModel& model) {
    return model.aliases.empty() && !has(before.models, model);
  });
}

}  // namespace moehub
