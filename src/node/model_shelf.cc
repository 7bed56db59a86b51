#include "node/model_shelf.h"

#include <spdlog/spdlog.h>

#include "node/earlier_models.h"
#include "plan/offers.h"

namespace moehub {

Result<std::shared_ptr<const ServedModel>> ModelShelf::open(const std::string& listed,
                                                            const Settings& settings) const {
  if (opened_.contains(listed)) return opened_.at(listed);
  const std::string& path = stand_ins_.contains(listed) ? stand_ins_.at(listed) : listed;
  return open_model(path).map([&](const ModelFolder& folder) {
    if (folder.has_outdated_tokenizer) {
      spdlog::warn(
          "{} gives some texts other ids than `transformers`, and may turn users' text into control tokens; "
          "import its checkpoint again",
          path);
    }
    return std::make_shared<const ServedModel>(
        ServedModel{folder, settings.allow_outdated_model != 0,
                    data_dir_.empty() ? std::set<uint64_t>() : note_tokenizer(data_dir_, folder)});
  });
}

Result<std::shared_ptr<const Catalogue>> ModelShelf::catalogue_for(ClusterConfig config) {
  std::map<GroupId, std::string> running;
  for (const GroupId group : config.groups()) {
    if (config.is_standby(group) || config.workers(group).empty()) continue;
    if (running_models_.contains(group)) config.group_table(group).model = running_models_[group];
    running[group] = config.model_of(group);
  }
  std::map<std::string, std::shared_ptr<const ServedModel>> opened;
  std::vector<Catalogue::Entry> entries;
  for (const Offer& offer : offers_of(config)) {
    const auto model = open(offer.folder, config.settings);
    if (!model) return tl::unexpected(model.error());
    entries.push_back({opened[offer.folder] = *model, offer.aliases, offer.use != Offer::Use::kOnlyRead});
  }
  opened_ = std::move(opened);
  running_models_ = std::move(running);
  return std::make_shared<const Catalogue>(
      std::move(entries), opened_.at(config.model)->made_with.name,
      opened_.at(config.model_of(config.groups().front()))->made_with.name);
}

}  // namespace moehub
