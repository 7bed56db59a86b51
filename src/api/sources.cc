#include "api/sources.h"

#include <algorithm>

#include <fmt/core.h>

namespace moehub {
namespace {

// Coordinators keep 16 bytes for each in memory, for as long as they keep the stream.
constexpr size_t kUsualMostSources = 4096;

}  // namespace

void Sources::add(const Mention& mention, const Request& earlier) {
  mentioned_.push_back(mention.stream);
  if (mention.part == Mention::Part::kEverything) earlier_turns_ = earlier.sources;
  if (mention.part == Mention::Part::kTurn && behind_items_.size() <= kUsualMostSources)
    behind_items_.insert(earlier.sources.begin(), earlier.sources.end());
  if (mention.part != Mention::Part::kAnswer) return;
  for (const StreamId& source : earlier.sources) {
    if (behind_answers_.size() < kUsualMostSources) behind_answers_.insert(source);
  }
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
  // Each response adds at least two turns, so truncation has left nothing of any that is further back.
  const size_t most = std::max(kUsualMostSources, request.generation.prompt.size() / 2);
  std::for_each_n(earlier_turns_.begin(), std::min(most, earlier_turns_.size()), take);
  std::ranges::for_each(behind_answers_, take);
  return {};
}

}  // namespace moehub
