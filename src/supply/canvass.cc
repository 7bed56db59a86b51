#include "supply/canvass.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include <fmt/ranges.h>

namespace moehub {
namespace {

// Longer than a link may take to open.
constexpr Micros kPatience = 7 * kSecond;
constexpr Micros kLeastInterval = 250 * kMillisecond;
// So that a large cluster gets no more questions than a small one.
constexpr Micros kIntervalForEachNode = 25 * kMillisecond;
constexpr size_t kMostNamed = 8;

}  // namespace

Canvass::Canvass(const std::vector<Neighbour>& neighbours, const Clock& clock,
                 std::function<void(NodeId)> ask)
    : clock_(clock), ask_(std::move(ask)) {
  for (const Neighbour& neighbour : neighbours) {
    if (neighbour.is_near) {
      asked_[neighbour.id].name = neighbour.name;
    } else {
      far_.push_back(neighbour);
    }
  }
}

bool Canvass::settle(NodeId node, bool has_answered) {
  const auto found = asked_.find(node);
  if (found == asked_.end()) return false;
  Asked& asked = found->second;
  asked.due = clock_.now() + std::max<Micros>(kLeastInterval, asked_.size() * kIntervalForEachNode);
  asked.is_awaited = false;
  asked.is_settled = true;
  asked.has_answered = has_answered;
  return true;
}

Micros Canvass::poll() {
  const Micros now = clock_.now();
  Micros next = kNever;
  for (auto& [node, asked] : asked_) {
    if (asked.due <= now && asked.is_awaited) {
      settle(node, /*has_answered=*/false);
    } else if (asked.due <= now) {
      asked.due = now + kPatience;
      asked.is_awaited = true;
      ask_(node);
    }
    next = std::min(next, asked.due);
  }
  return next;
}

bool Canvass::is_complete() const {
  return std::ranges::all_of(asked_ | std::views::values, &Asked::is_settled);
}

bool Canvass::is_exhausted() {
  if (!is_complete()) return false;
  for (const Neighbour& neighbour : std::exchange(far_, {})) asked_[neighbour.id].name = neighbour.name;
  poll();
  return is_complete();
}

std::string Canvass::describe_silence() const {
  std::vector<std::string> names;
  for (const auto& [node, asked] : asked_) {
    if (!asked.has_answered) names.push_back(asked.name);
  }
  if (names.empty()) return "";
  std::ranges::sort(names);
  if (names.size() > kMostNamed) {
    names[kMostNamed - 1] = fmt::format("{} more", names.size() - kMostNamed + 1);
    names.resize(kMostNamed);
  }
  return fmt::format("; no answer from {} (down, or older than 0.14)", fmt::join(names, ", "));
}

}  // namespace moehub
