#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "api/requests/token_sizes.h"
#include "api/shapes/made_with.h"
#include "base/request.h"
#include "model/answer_lines.h"
#include "model/model_folder.h"

namespace moehub {

// All that the API needs of a model. It needs no weights.
struct ServedModel {
  ModelFolder folder;
  bool allows_outdated = false;  // the setting `allow_outdated_model`
  // The fingerprints of those whose streams from 0.7.0 and earlier it can word too.
  std::set<uint64_t> models_with_this_tokenizer;

  const Tokenizer& tokenizer = *folder.tokenizer;
  const MadeWith made_with = MadeWith::of(folder.config, tokenizer);
  const TokenLimits limits = limits_for_new_requests(folder.config, allows_outdated);
  const TokenSizes token_sizes{tokenizer};
  // Held by each keyed list until all its choices are saved, since those can go to no other model.
  const std::shared_ptr<const bool> list_token = std::make_shared<const bool>();
};

// The models behind one address, and the names that lead to them.
class Catalogue {
 public:
  struct Entry {
    std::shared_ptr<const ServedModel> model;
    std::vector<std::string> names;  // that lead to it
    bool takes_requests = true;      // or else it only words saved streams
  };
  struct Name {
    std::string text;
    const ServedModel* model;
  };

  // The first entry is the default model, and must have a name.
  explicit Catalogue(std::vector<Entry> entries);
  static std::shared_ptr<const Catalogue> of_one(ModelFolder folder);

  const std::vector<Entry>& entries() const { return entries_; }
  // The first is for requests that name no model.
  const std::vector<Name>& names() const { return names_; }
  // Null if there is none.
  const Name* find(std::string_view name) const;
  // Its own model, or else the most alike with its vocabulary. Null if none is known to have that.
  std::shared_ptr<const ServedModel> able_to_word(const Request& saved) const;
  // The fingerprints of those whose `list_token` is held.
  std::vector<uint64_t> models_of_lists() const {
    std::vector<uint64_t> models;
    for (const Entry& entry : entries_) {
      if (entry.model->list_token.use_count() > 1) models.push_back(entry.model->folder.fingerprint);
    }
    return models;
  }
  // Equal only where every name leads to the same model.
  uint32_t digest() const { return digest_; }

 private:
  std::vector<Entry> entries_;
  std::vector<Name> names_;
  uint32_t digest_ = 0;
};

}  // namespace moehub
