#include "plan/offers.h"

#include <algorithm>
#include <filesystem>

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

uint64_t digest_of(const std::vector<Offer>& offers) {
  std::string text;
  for (const Offer& offer : offers) {
    if (offer.use == Offer::Use::kOnlyRead) continue;
    text += fmt::format("{} {}\n", std::filesystem::path(offer.folder).filename().string(), offer.aliases);
  }
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace moehub
