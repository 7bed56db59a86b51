#include "engine/start_point.h"

#include <algorithm>
#include <functional>
#include <set>

namespace moehub {
namespace {

std::optional<StartPoint> start_at(const std::vector<RunnerOffer>& offers, size_t spans, uint32_t position) {
  StartPoint start{position, std::vector<StartPoint::Choices>(spans)};
  for (const auto& [runner, offer] : offers) {
    if (!offer.has_room) continue;
    const bool has_rows = position == 0 || (offer.earliest <= position && position <= offer.length);
    const bool has_prefix =
        offer.length < position && std::ranges::binary_search(offer.prefix_lengths, position);
    if (has_rows || has_prefix) start.spans[offer.span].primaries.push_back({runner});
    // A kept prefix does not rank a standby: copying it there spreads a busy prefix over all the runners.
    start.spans[offer.span].standbys.push_back({runner, offer.length == 0 ? 2 : has_rows ? 0 : 1});
  }
  const bool covered =
      std::ranges::none_of(start.spans, [](const auto& span) { return span.primaries.empty(); });
  return covered ? std::optional(std::move(start)) : std::nullopt;
}

}  // namespace

std::optional<StartPoint> find_start_point(const std::vector<RunnerOffer>& offers, size_t spans,
                                           uint32_t latest) {
  std::set<uint32_t, std::greater<>> positions{0};
  for (const auto& [runner, offer] : offers) {
    positions.insert(std::min(offer.length, latest));
    for (const uint32_t length : offer.prefix_lengths) {
      if (length <= latest) positions.insert(length);
    }
  }
  for (const uint32_t position : positions) {
    if (auto start = start_at(offers, spans, position)) return start;
  }
  return std::nullopt;
}

}  // namespace moehub
