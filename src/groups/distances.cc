#include "groups/distances.h"

namespace moehub {
namespace {

constexpr size_t kSurveyedAtOnce = 6;
constexpr Micros kChangePeriod = 500 * kMillisecond;
// In a cluster with more coordinators, links are closed again.
constexpr size_t kMostKeptLinks = 24;

// Each group's first, then each one's second, so that something is soon known of every group.
std::vector<NodeId> in_survey_order(const GroupTable& table, NodeId self) {
  std::multimap<size_t, NodeId> by_rank;
  for (const GroupNews& group : table.groups) {
    for (size_t rank = 0; const CoordinatorLoad& one : group.coordinators) {
      if (one.node != self) by_rank.emplace(rank++, one.node);
    }
  }
  std::vector<NodeId> nodes;
  nodes.reserve(by_rank.size());
  for (const auto& [rank, node] : by_rank) nodes.push_back(node);
  return nodes;
}

}  // namespace

void Distances::survey(const GroupTable& table, Micros now) {
  if (now < next_change_) return;
  next_change_ = now + kChangePeriod;
  const std::vector<NodeId> nodes = in_survey_order(table, transport_.self().node());
  if (nodes.size() <= kSurveyedAtOnce) {
    surveyed_.assign(nodes.begin(), nodes.end());
  } else {
    while (surveyed_.size() <= kSurveyedAtOnce) surveyed_.push_back(nodes[next_++ % nodes.size()]);
    const NodeId done = surveyed_.front();
    surveyed_.pop_front();
    delays_.stop_watching(Address::of(done));
    if (nodes.size() > kMostKeptLinks && !is_in_use_(done)) transport_.hang_up(Address::of(done));
  }
  for (const NodeId node : surveyed_) delays_.watch(Address::of(node), now);
}

void Distances::fill_in(GroupTable& table) const {
  for (const GroupNews& group : table.groups) {
    for (const CoordinatorLoad& one : group.coordinators) {
      if (const Micros delay = delays_.of(Address::of(one.node)); delay > 0)
        table.distances.push_back({one.node, delay});
    }
  }
  std::ranges::sort(table.distances, {}, &Distance::node);
}

}  // namespace moehub
