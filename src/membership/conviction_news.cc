#include "membership/conviction_news.h"

#include <algorithm>

#include <fmt/chrono.h>

namespace moehub {
namespace {

constexpr Micros kDay = 86'400 * kSecond;

std::string utc(Micros wall) { return fmt::format("{:%F %T}", fmt::gmtime(std::time_t{wall / kSecond})); }

std::string name_of(NodeId node, const GroupView& view) {
  const NodeConfig* config = view.config().find(node);
  return config ? config->name : "a former node";
}

// A dispute says that one of two machines is bad. Once one is convicted, it says nothing of the other.
bool is_settled(const Conviction& dispute, const GroupView& view) {
  constexpr Micros kLastCasesEnd = 60 * kSecond;
  return !dispute.is_proved() && std::ranges::any_of(view.convictions, [&](const Conviction& it) {
    return it.is_proved() && (it.node == dispute.node || it.node == dispute.rival) &&
           dispute.found_wall <= it.found_wall + kLastCasesEnd;
  });
}

}  // namespace

Micros miscomputed_at(const Member& member, const GroupView& view) {
  Micros latest = 0;
  for (const Conviction& conviction : view.convictions) {
    if ((conviction.node == member.id || conviction.rival == member.id) && !is_settled(conviction, view))
      latest = std::max(latest, conviction.found_wall);
  }
  return latest;
}

std::vector<std::string> tell_of_convictions(const GroupView& view) {
  std::vector<std::string> lines;
  for (const Conviction& it : view.convictions) {
    if (is_settled(it, view)) continue;
    const Member* member = view.find(it.node);
    if (it.is_dated && view.self().report.wall - it.heard_wall > kDay && (!member || member->live)) continue;
    if (!it.is_proved()) {
      lines.push_back(fmt::format("{} or {} miscomputes {}, and no third machine can say which: test both",
                                  name_of(it.node, view), name_of(it.rival, view), it.work));
      continue;
    }
    lines.push_back(fmt::format(
        "{} miscomputed {} and was stopped; answers that were finished from {} to {} UTC may be wrong",
        name_of(it.node, view), it.work, utc(it.started_wall), utc(std::max(it.found_wall, it.heard_wall))));
  }
  // Two nodes may fall out many times.
  lines.erase(std::ranges::unique(lines).begin(), lines.end());
  for (const auto& [one, other] : view.standoffs()) {
    lines.push_back(fmt::format("{} and {} get no work until an audit finds which of them miscomputes",
                                one->config.name, other->config.name));
  }
  for (const Member& member : view.members()) {
    if (const std::string& work = member.report.audits.unaudited; member.live && !work.empty()) {
      lines.push_back(fmt::format("{} is not audited: no other machine has lately repeated its samples of {}",
                                  member.config.name, work));
    }
  }
  return lines;
}

}  // namespace moehub
