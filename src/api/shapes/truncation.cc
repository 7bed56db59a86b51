#include "api/shapes/truncation.h"

#include <algorithm>

namespace moehub {
namespace {

bool may_lead(const Turn& item) { return item.role == "system" && !item.ends_leading_turns; }

std::vector<Turn> never_truncated(std::span<const Turn> items) {
  std::vector<Turn> left;
  std::ranges::remove_copy_if(items, std::back_inserter(left), &Turn::was_truncated);
  return left;
}

}  // namespace

Truncations::Truncations(std::span<const Turn> items, size_t leading) : starts_{leading} {
  size_t last_call = SIZE_MAX;
  size_t first_message = leading;  // of the system's, straight before this item
  bool follows_result = false;
  for (size_t i = leading; i < items.size(); ++i) {
    const std::string& role = items[i].role;
    if (role == "user") {
      // Rounds before this turn go only with their whole exchange.
      while (starts_.size() > 1 && items[starts_.back()].role == "assistant") starts_.pop_back();
      last_question_ = first_message;
      if (first_message > leading) starts_.push_back(first_message);
    }
    if (role == "user" || (role == "system" && i == end_of_question_)) end_of_question_ = i + 1;
    if (!items[i].details.calls.empty()) last_call = i;
    while (role == "tool" && starts_.back() > last_call) starts_.pop_back();
    if (role == "assistant" && follows_result) starts_.push_back(i);
    if (role == "system") continue;
    follows_result = role == "tool";
    first_message = i + 1;
  }
}

bool Truncations::keeps(size_t index, size_t item) const {
  return item < starts_[0] || (item >= last_question_ && item < end_of_question_) || item >= starts_[index];
}

Shortenings::Shortenings(std::span<const Turn> items, bool drops_any)
    : items_(items),
      drops_any_(drops_any),
      leading_(std::ranges::find_if_not(items, may_lead) - items.begin()),
      left_(never_truncated(items)),
      of_all_(items, leading_),
      of_left_(left_, leading_) {}

bool Shortenings::has_later_system_messages() const {
  return std::ranges::count(items_.subspan(leading_), "system", &Turn::role) > 0;
}

std::vector<Turn> Shortenings::at(size_t index, size_t taken) const {
  std::vector<Turn> kept;
  for (size_t i = 0, among_left = 0; i < items_.size(); among_left += !items_[i++].was_truncated) {
    const auto is_in = [&](size_t way) {
      if (way < as_left()) return !items_[i].was_truncated || of_all_.keeps(way, i);
      return !items_[i].was_truncated && of_left_.keeps(way - as_left(), among_left);
    };
    if (is_in(index)) kept.emplace_back(items_[i]).was_truncated |= !is_in(taken);
  }
  return kept;
}

}  // namespace moehub
