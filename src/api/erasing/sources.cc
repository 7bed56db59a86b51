#include "api/erasing/sources.h"

#include <algorithm>
#include <ranges>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "api/keys/keys.h"
#include "api/shapes/presentation.h"

namespace moehub {
namespace {

// Coordinators keep 16 bytes for each in memory, for as long as they keep the stream.
constexpr size_t kUsualMostSources = 4096;
// Beyond the usual, for text that references have copied.
constexpr size_t kMostExtraSources = 65'536;
// A list of up to this many has no ages saved, and all of it is kept for good.
constexpr size_t kOldestSourcesKept = 256;

// Two ages that never change. They are saved.
constexpr uint32_t kFromTheStart = UINT32_MAX;
constexpr uint32_t kNotCopied = UINT32_MAX - 1;
// Answers that are referred to can have any number behind them. Past this, all count as read in any group.
constexpr size_t kMostSourcesTraced = 4 * kUsualMostSources;

bool ends_with_the_user(const Presentation& own) {
  return !own.turns || own.turns->empty() || own.turns->back().role == "user";
}

// At least as many as it holds.
size_t users_turns_in(const Presentation& own, const Request& request) {
  if (!own.handed_on.empty()) return std::ranges::count(own.handed_on, "user", &Turn::role);
  return own.turns ? std::ranges::count(*own.turns, "user", &Turn::role)
                   : request.generation.prompt.size() / 2;
}

ApiResult<> refuse_references(size_t most) {
  return refuse(400, "invalid_value",
                fmt::format("`input` refers to items of conversations with over {} responses in all; send "
                            "those messages themselves",
                            most),
                "input");
}

// Text that came with several salts must be shared under none of them.
std::string salt_for_all(const std::set<std::string>& salts) {
  std::string all;
  for (const std::string& salt : salts) all = all.empty() ? salt : hash_key(hash_key(all).append(salt));
  return all;
}

}  // namespace

void Sources::add(const Mention& mention, const Request& earlier, Micros read_wall) {
  mentioned_.push_back(mention.stream);
  const GroupId group = mention.stream.group();
  const auto note_group = [&](const StreamId& source) {
    uint32_t& known = read_in_.try_emplace(source, group).first->second;
    if (known != group) known = SourcesRead::kSeveralGroups;
  };
  if (read_in_.size() <= kMostSourcesTraced) {
    note_group(mention.stream);
    std::ranges::for_each(earlier.sources, note_group);
  }
  if (!earlier.cache_salt.empty()) salts_.insert(earlier.cache_salt);
  OldestSource& oldest = oldest_.try_emplace(group, OldestSource{group, kNever}).first->second;
  oldest.created_wall = std::min(oldest.created_wall, earlier.created_wall);
  oldest.read_wall = std::min(oldest.read_wall, read_wall);
  shortest_deadline_ = std::min(shortest_deadline_, earlier.deadline_wall - earlier.created_wall);
  if (mention.part == Mention::Part::kEverything) add_previous(mention.stream, earlier);
  if (mention.part == Mention::Part::kTurn && behind_items_.size() <= kUsualMostSources)
    behind_items_.insert(earlier.sources.begin(), earlier.sources.end());
  if (mention.part != Mention::Part::kAnswer) return;
  for (const StreamId& source : earlier.sources) {
    if (behind_answers_.size() < kUsualMostSources) behind_answers_.insert(source);
  }
}

SourcesRead Sources::read_for(const Request& request) const {
  SourcesRead read{static_cast<uint32_t>(std::set(mentioned_.begin(), mentioned_.end()).size()),
                   shortest_deadline_};
  std::ranges::copy(std::views::values(oldest_), std::back_inserter(read.oldest));
  if (read_in_.size() > kMostSourcesTraced) return read;
  for (const StreamId& source : request.sources) read.read_in.push_back(read_in_.at(source));
  return read;
}

void Sources::add_previous(const StreamId& id, const Request& earlier) {
  previous_ = id;
  previous_may_be_first_ = true;
  earlier_turns_ = earlier.sources;
  earlier_ages_.assign(earlier_turns_.size(), kFromTheStart);
  if (earlier_turns_.size() <= kOldestSourcesKept) return;
  Presentation saved = Presentation::decode(earlier.presentation).value_or(Presentation());
  previous_may_be_first_ =
      find_field(nlohmann::json::parse(saved.echoed, nullptr, false), "previous_response_id") == nullptr;
  if (saved.source_ages.size() == earlier_turns_.size()) {
    earlier_ages_ = std::move(saved.source_ages);
  } else if (!previous_may_be_first_) {
    // 0.13.0 and earlier saved no ages, so any may be recent.
    std::fill(earlier_ages_.begin(), earlier_ages_.end() - kOldestSourcesKept, 0);
  }
}

std::map<StreamId, uint32_t> Sources::ages_after(uint32_t step) const {
  std::map<StreamId, uint32_t> ages;
  const auto note = [&](const StreamId& id, uint32_t age) {
    uint32_t& known = ages.try_emplace(id, age).first->second;
    known = std::max(known, age) == kFromTheStart ? kFromTheStart : std::min(known, age);
  };
  for (size_t i = 0; i < earlier_turns_.size(); ++i)
    note(earlier_turns_[i], earlier_ages_[i] + (earlier_ages_[i] < kNotCopied ? step : 0));
  if (previous_ && previous_may_be_first_) note(*previous_, kFromTheStart);
  for (const StreamId& id : mentioned_) note(id, previous_ ? 0 : kFromTheStart);
  for (const StreamId& id : behind_items_) note(id, previous_ ? 0 : kFromTheStart);
  return ages;
}

ApiResult<> Sources::give_to(Request& request) const {
  if (mentioned_.empty()) return {};
  if (behind_items_.size() > kUsualMostSources) return refuse_references(kUsualMostSources);
  const bool may_be_long =
      mentioned_.size() + behind_items_.size() + behind_answers_.size() + earlier_turns_.size() >
      kOldestSourcesKept;
  Presentation own =
      (may_be_long ? Presentation::decode(request.presentation) : std::nullopt).value_or(Presentation());
  const std::map<StreamId, uint32_t> ages = ages_after(ends_with_the_user(own) ? 1 : 0);
  std::set<StreamId> seen;
  const auto take = [&](const StreamId& id) {
    if (seen.insert(id).second) request.sources.push_back(id);
  };
  std::ranges::for_each(mentioned_, take);
  std::ranges::for_each(behind_items_, take);
  const size_t usual = std::max(kUsualMostSources, request.generation.prompt.size() / 2);
  const size_t reach = users_turns_in(own, request);
  const auto oldest = earlier_turns_.end() - std::min(earlier_turns_.size(), kOldestSourcesKept);
  for (auto id = earlier_turns_.begin(); id != oldest; ++id) {
    const uint32_t age = ages.at(*id);
    if (std::cmp_less(id - earlier_turns_.begin(), usual) || age <= reach || age == kFromTheStart) take(*id);
  }
  if (!behind_items_.empty() && request.sources.size() > usual + kMostExtraSources)
    return refuse_references(kMostExtraSources);
  // None of their text is copied, so they stand where a follow-up cuts first.
  for (const StreamId& id : behind_answers_) {
    if (std::find(oldest, earlier_turns_.end(), id) == earlier_turns_.end()) take(id);
  }
  std::for_each(oldest, earlier_turns_.end(), take);
  if (request.sources.size() > kOldestSourcesKept) {
    for (const StreamId& id : request.sources)
      own.source_ages.push_back(ages.contains(id) ? ages.at(id) : kNotCopied);
    own.save_over(request.presentation);
  }
  if (request.cache_salt.empty()) request.cache_salt = salt_for_all(salts_);
  request.created_wall =
      std::ranges::min(std::views::values(oldest_), {}, &OldestSource::created_wall).created_wall;
  return {};
}

}  // namespace moehub
