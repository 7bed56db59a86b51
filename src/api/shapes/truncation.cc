#include "api/shapes/truncation.h"

#include <algorithm>

namespace moehub {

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

std::vector<Turn> Truncations::at(size_t index) const {
  std::vector<Turn> kept;
  for (size_t i = 0; i < items_.size(); ++i) {
    if (keeps(index, i)) kept.push_back(items_[i]);
  }
  return kept;
}

}  // namespace moehub
