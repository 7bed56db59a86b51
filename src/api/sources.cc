#include "api/sources.h"

#include <algorithm>

#include <fmt/core.h>

#include "api/keys.h"
#include "api/shapes/presentation.h"

namespace moehub {
namespace {

// Coordinators keep 16 bytes for each in memory, for as long as they keep the stream.
constexpr size_t kUsualMostSources = 4096;
// The first response, and what it referred to.
constexpr size_t kOldestSourcesKept = 256;

bool ends_with_the_user(const Request& request) {
  const auto turns = Presentation::decode(request.presentation).value_or(Presentation()).turns;
  return !turns || turns->empty() || turns->back().role == "user";
}

// Text that came with several salts must be shared under none of them.
std::string salt_for_all(const std::set<std::string>& salts) {
  std::string all;
  for (const std::string& salt : salts) all = all.empty() ? salt : hash_key(hash_key(all).append(salt));
  return all;
}

}  // namespace

void Sources::add(const Mention& mention, const Request& earlier) {
  mentioned_.push_back(mention.stream);
  if (!earlier.cache_salt.empty()) salts_.insert(earlier.cache_salt);
  oldest_wall_ = std::min(oldest_wall_, earlier.created_wall);
  shortest_deadline_ = std::min(shortest_deadline_, earlier.deadline_wall - earlier.created_wall);
  if (mention.part == Mention::Part::kEverything) earlier_turns_ = earlier.sources;
  if (mention.part == Mention::Part::kTurn && behind_items_.size() <= kUsualMostSources)
    behind_items_.insert(earlier.sources.begin(), earlier.sources.end());
  if (mention.part != Mention::Part::kAnswer) return;
  for (const StreamId& source : earlier.sources) {
    if (behind_answers_.size() < kUsualMostSources) behind_answers_.insert(source);
  }
}

SourcesRead Sources::read() const {
  return {static_cast<uint32_t>(std::set(mentioned_.begin(), mentioned_.end()).size()), shortest_deadline_};
}

ApiResult<> Sources::give_to(Request& request) const {
  if (behind_items_.size() > kUsualMostSources) {
    return refuse(400, "invalid_value",
                  fmt::format("`input` refers to items of conversations with over {} responses in all; send "
                              "those messages themselves",
                              kUsualMostSources),
                  "input");
  }
  std::set<StreamId> seen;
  const auto take = [&](const StreamId& id) {
    if (seen.insert(id).second) request.sources.push_back(id);
  };
  std::ranges::for_each(mentioned_, take);
  std::ranges::for_each(behind_items_, take);
  // Each response adds at least two turns. Of those further back, truncation leaves only the first system
  // messages and the last turn of the user's.
  const size_t most = std::max(kUsualMostSources, request.generation.prompt.size() / 2);
  const bool cuts = earlier_turns_.size() > most + kOldestSourcesKept && ends_with_the_user(request);
  const auto oldest = earlier_turns_.end() - std::min(earlier_turns_.size(), kOldestSourcesKept);
  std::for_each(earlier_turns_.begin(), cuts ? earlier_turns_.begin() + most : oldest, take);
  // None of their text is copied, so they stand where a follow-up cuts first.
  for (const StreamId& id : behind_answers_) {
    if (std::find(oldest, earlier_turns_.end(), id) == earlier_turns_.end()) take(id);
  }
  std::for_each(oldest, earlier_turns_.end(), take);
  if (request.cache_salt.empty()) request.cache_salt = salt_for_all(salts_);
  if (!mentioned_.empty()) request.created_wall = oldest_wall_;
  return {};
}

}  // namespace moehub
