#include "plan/offers.h"

#include <algorithm>
#include <filesystem>
#include <ranges>

#include <fmt/ranges.h>
#include <xxhash.h>

namespace moehub {

std::vector<Offer> offers_of(const ClusterConfig& config) {
  using enum Offer::Use;
  std::vector<Offer> offers;
  const auto add = [&](const std::string& folder, Offer::Use use) -> Offer& {
    const auto known = std::ranges::find(offers, folder, &Offer::folder);
    if (known == offers.end()) return offers.emplace_back(Offer{folder, use});
    known->use = std::min(known->use, use);
    return *known;
  };
  add(config.model, kOnlyRead);
  for (const GroupId group : config.groups()) {
    const Offer::Use use = config.is_standby(group) ? kStandby : kServed;
    add(config.model_of(group), config.workers(group).empty() ? kOnlyRead : use);
  }
  for (const ListedModel& model : config.models)
    std::ranges::copy(model.aliases, std::back_inserter(add(model.path, kOnlyRead).aliases));
  std::ranges::stable_sort(offers, {}, &Offer::use);
  return offers;
}

bool NameMap::leads_to(const std::string& folder) const {
  return std::ranges::count(folders | std::views::values, folder) > 0;
}

std::string top_level_name(const ClusterConfig& config, const OwnNames& own) {
  const std::vector<Offer> offers = offers_of(config);
  const std::vector<std::string>& aliases = std::ranges::find(offers, config.model, &Offer::folder)->aliases;
  const std::string& name = own.at(config.model);
  return aliases.empty() || std::ranges::count(aliases, name) > 0 ? name : aliases.front();
}

NameMap names_in(const ClusterConfig& config, const OwnNames& own) {
  const std::vector<Offer> offers = offers_of(config);
  NameMap names;
  const auto add_aliases = [&](const Offer& offer) {
    for (const std::string& alias : offer.aliases) names.folders.emplace(alias, offer.folder);
  };
  for (const Offer& offer : offers) {
    if (offer.use == Offer::Use::kServed) add_aliases(offer);
  }
  for (const Offer& offer : offers) {
    if (offer.use == Offer::Use::kOnlyRead) continue;
    names.folders.emplace(own.at(offer.folder), offer.folder);
    add_aliases(offer);
  }
  const auto first =
      std::ranges::find_if(offers, [&](const Offer& offer) { return names.leads_to(offer.folder); });
  const auto heir = names.folders.find(top_level_name(config, own));
  const bool top_level_serves = first->folder == config.model && first->use == Offer::Use::kServed;
  names.default_folder = top_level_serves || heir == names.folders.end() ? first->folder : heir->second;
  return names;
}

uint64_t digest_of(const std::vector<Offer>& offers) {
  std::string text;
  for (const Offer& offer : offers) {
    if (offer.use == Offer::Use::kOnlyRead) continue;
    text += fmt::format("{} {}\n", std::filesystem::path(offer.folder).filename().string(), offer.aliases);
  }
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace moehub
