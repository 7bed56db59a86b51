#include "api/erasing/erasure_watch.h"

#include <algorithm>

namespace moehub {
namespace {

// Then the lane's own links get another try.
constexpr Micros kPassOnFor = 5 * kSecond;
// In one round of questions, which is about 1 MB. Streams that do not fit get no word, so their readers
// pause.
constexpr size_t kMostSources = 65'536;

}  // namespace

// An id of no known group is looked up at home.
std::vector<NodeId> ErasureWatch::coordinators_of(GroupId group, const GroupTable& table) const {
  auto news = std::ranges::find(table.groups, group, &GroupNews::group);
  if (news == table.groups.end()) news = std::ranges::find(table.groups, table.home, &GroupNews::group);
  if (news == table.groups.end()) return {transport_.self().node()};
  std::vector<NodeId> nodes(news->coordinators.size());
  std::ranges::transform(news->coordinators, nodes.begin(), &CoordinatorLoad::node);
  return nodes;
}

void ErasureWatch::ask_about(const std::map<StreamId, HeldStream>& held, const GroupTable& table,
                             Micros now) {
  std::erase_if(streams_, [&](const auto& entry) { return !held.contains(entry.first); });
  std::map<GroupId, std::vector<HeldStream>> by_group;
  size_t sources = 0;
  for (const auto& [id, stream] : held) {
    if (!stream.sources.empty() && sources >= kMostSources) continue;
    sources += stream.sources.size();
    by_group[id.group()].push_back(stream);
  }
  for (auto& [group, its_streams] : by_group) {
    const std::vector<NodeId> coordinators = coordinators_of(group, table);
    bool unanswered = false;
    for (const HeldStream& stream : its_streams) {
      const StreamId& id = stream.id;
      unanswered |= streams_.contains(id) && kept_at(id) < asked_at_;
      streams_[id].majority = coordinators.size() / 2 + 1;
    }
    if (unanswered) pass_on_until_[group] = now + kPassOnFor;
    const AskWhichErased ask{std::move(its_streams), now, now < pass_on_until_[group]};
    for (const NodeId node : coordinators) transport_.send(Address::of(node), ask);
  }
  asked_at_ = now;
}

std::set<StreamId> ErasureWatch::on_answer(const FoundErased& answer) {
  for (const StreamId& id : answer.kept) {
    const auto found = streams_.find(id);
    if (found == streams_.end()) continue;
    // Answers that come by different ways can overtake each other.
    Micros& latest = found->second.kept_at[answer.speaker];
    latest = std::max(latest, answer.asked_at);
  }
  for (const StreamId& id : answer.lacked) {
    if (const auto found = streams_.find(id); found != streams_.end()) found->second.is_lacked = true;
  }
  std::set<StreamId> erased;
  for (const StreamId& id : answer.ids) {
    const auto found = streams_.find(id);
    if (found == streams_.end()) continue;
    found->second.erased_by.insert(answer.speaker);
    if (found->second.erased_by.size() >= found->second.majority) erased.insert(id);
  }
  return erased;
}

bool ErasureWatch::may_have_expired(const StreamId& id) const {
  const auto found = streams_.find(id);
  return found != streams_.end() && found->second.is_lacked;
}

Micros ErasureWatch::kept_at(const StreamId& id) const {
  const auto found = streams_.find(id);
  if (found == streams_.end() || found->second.kept_at.size() < found->second.majority) return 0;
  std::vector<Micros> times;
  for (const auto& [node, time] : found->second.kept_at) times.push_back(time);
  std::ranges::sort(times, std::greater());
  return times[found->second.majority - 1];
}

}  // namespace moehub
