#include "api/shapes/truncation.h"

#include <algorithm>

namespace moehub {
namespace {

std::vector<Turn> never_truncated(std::span<const Turn> items) {
  std::vector<Turn> left;
  std::ranges::remove_copy_if(items, std::back_inserter(left), &Turn::was_truncated);
  return left;
}

}  // namespace

Truncations::Truncations(std::span<const Turn> items) : items_(items) {
  const auto is_system = [](const Turn& item) { return item.role == "system"; };
  starts_.push_back(std::ranges::find_if_not(items, is_system) - items.begin());
  size_t last_call = SIZE_MAX;
  bool follows_result = false;
  for (size_t i = starts_[0]; i < items.size(); ++i) {
    const std::string& role = items[i].role;
    if (role == "user") {
      // Rounds before this turn go only with their whole exchange.
      while (starts_.size() > 1 && items[starts_.back()].role != "user") starts_.pop_back();
      last_question_ = i;
    }
    if (role == "user" || (role == "system" && i == end_of_question_)) end_of_question_ = i + 1;
    if (!items[i].details.calls.empty()) last_call = i;
    while (role == "tool" && starts_.back() > last_call) starts_.pop_back();
    if (i > starts_[0] && (role == "user" || (role == "assistant" && follows_result))) starts_.push_back(i);
    if (role != "system") follows_result = role == "tool";
  }
}

bool Truncations::keeps(size_t index, size_t item) const {
  return item < starts_[0] || (item >= last_question_ && item < end_of_question_) || item >= starts_[index];
}

Shortenings::Shortenings(std::span<const Turn> items, bool drops_any)
    : items_(items), drops_any_(drops_any), left_(never_truncated(items)), of_all_(items), of_left_(left_) {}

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
