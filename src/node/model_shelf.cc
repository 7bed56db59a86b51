#include "node/model_shelf.h"

#include <ranges>

#include <spdlog/spdlog.h>

#include "node/earlier_models.h"
#include "plan/group_edits.h"

namespace moehub {
namespace {

bool is_same_model(const ModelFolder& one, const ModelFolder& other) {
  return one.fingerprint == other.fingerprint && one.config.name == other.config.name;
}

// Takes them out of `names`, its own first.
std::vector<std::string> take_names_of(Offer offer, const std::string& own_name, NameMap& names) {
  offer.aliases.insert(offer.aliases.begin(), own_name);
  std::vector<std::string> taken;
  for (const std::string& name : offer.aliases) {
    if (const auto led = names.folders.find(name); led != names.folders.end() && led->second == offer.folder)
      taken.push_back(names.folders.extract(led).key());
  }
  return taken;
}

}  // namespace

Result<std::shared_ptr<const ServedModel>> ModelShelf::open(const std::string& listed,
                                                            const Settings& settings) const {
  const auto known = opened_.find(listed);
  if (std::ranges::count(running_models_ | std::views::values, listed) > 0) return known->second;
  const std::string& path = stand_ins_.contains(listed) ? stand_ins_.at(listed) : listed;
  const Result<ModelFolder> found = open_model(path);
  // A standby group's folder may have been replaced, and its nodes restarted.
  if (known != opened_.end() && (!found || is_same_model(*found, known->second->folder)))
    return known->second;
  return found.map([&](const ModelFolder& folder) {
    for (const std::string_view flaw : folder.flaws)
      spdlog::warn("{} is outdated: it {}; import its checkpoint again", path, flaw);
    return std::make_shared<const ServedModel>(
        ServedModel{folder, settings.allow_outdated_model != 0,
                    data_dir_.empty() ? std::set<uint64_t>() : note_tokenizer(data_dir_, folder)});
  });
}

// With their names, and as the default. The listed folders are opened too, so that a mistake shows.
void ModelShelf::keep_running_models(ClusterConfig& config) const {
  const ClusterConfig listed = config;
  for (const GroupId group : listed.groups()) {
    const bool runs =
        running_models_.contains(group) && !listed.is_standby(group) && !listed.workers(group).empty();
    const std::string& folder = config.group_table(group).model =
        runs ? running_models_.at(group) : listed.model_of(group);
    if (runs && listed.model_of(group) == listed.model && folder == running_top_level_) config.model = folder;
  }
  let_aliases_follow_groups(listed, config);
  for (const Offer& offer : offers_of(listed)) config.models.push_back({offer.folder});
}

Result<std::shared_ptr<const Catalogue>> ModelShelf::catalogue_for(ClusterConfig config) {
  keep_running_models(config);
  std::vector<Offer> offers = offers_of(config);
  std::map<std::string, std::shared_ptr<const ServedModel>> opened;
  OwnNames own;
  for (const Offer& offer : offers) {
    const auto model = open(offer.folder, config.settings);
    if (!model) return tl::unexpected(model.error());
    opened[offer.folder] = *model;
    own[offer.folder] = (*model)->made_with.name;
  }
  NameMap names = names_in(config, own);
  std::ranges::stable_partition(offers,
                                [&](const Offer& offer) { return offer.folder == names.default_folder; });
  std::vector<Catalogue::Entry> entries;
  entries.reserve(offers.size());
  for (const Offer& offer : offers) {
    entries.push_back({opened[offer.folder], take_names_of(offer, own[offer.folder], names),
                       offer.use != Offer::Use::kOnlyRead});
  }
  opened_ = std::move(opened);
  running_top_level_ = config.model;
  running_models_.clear();
  for (const GroupId group : config.groups()) {
    if (!config.is_standby(group) && !config.workers(group).empty())
      running_models_[group] = config.model_of(group);
  }
  return std::make_shared<const Catalogue>(std::move(entries));
}

}  // namespace moehub
