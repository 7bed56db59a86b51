#include "api/catalogue.h"

#include <algorithm>

#include <xxhash.h>

#include "api/shapes/presentation.h"
#include "base/check.h"

namespace moehub {

Catalogue::Catalogue(std::vector<Entry> entries) : entries_(std::move(entries)) {
  for (const Entry& entry : entries_) {
    for (const std::string& name : entry.names) names_.push_back({name, entry.model.get()});
  }
  MOEHUB_CHECK(!names_.empty());
  for (const auto& [text, model] : names_)
    digest_ = XXH3_64bits_withSeed(text.data(), text.size(), digest_ + model->folder.fingerprint);
}

std::shared_ptr<const Catalogue> Catalogue::of_one(ModelFolder folder) {
  const auto model = std::make_shared<ServedModel>(ServedModel{std::move(folder)});
  return std::make_shared<Catalogue>(std::vector<Entry>{{model, {model->made_with.name}}});
}

const Catalogue::Name* Catalogue::find(std::string_view name) const {
  const auto found = std::ranges::find(names_, name, &Name::text);
  return found == names_.end() ? nullptr : &*found;
}

std::shared_ptr<const ServedModel> Catalogue::able_to_word(const Request& saved) const {
  for (const Entry& entry : entries_) {
    if (entry.model->folder.fingerprint == saved.model_fingerprint) return entry.model;
  }
  const std::optional<MadeWith> made_with = made_with_in(saved.presentation);
  const auto likeness = [&](const Entry& entry) -> int {
    if (!made_with) return entry.model->models_with_this_tokenizer.contains(saved.model_fingerprint);
    const MadeWith& ours = entry.model->made_with;
    return ours.vocabulary != made_with->vocabulary ? 0
                                                    : 1 + (ours.control_edges == made_with->control_edges);
  };
  const Entry& best = *std::ranges::max_element(entries_, {}, likeness);
  return likeness(best) > 0 ? best.model : nullptr;
}

}  // namespace moehub
