#include "membership/conviction_news.h"

#include <fmt/chrono.h>

namespace moehub {
namespace {

constexpr Micros kDay = 86'400 * kSecond;

std::string utc(Micros wall) { return fmt::format("{:%F %T}", fmt::gmtime(std::time_t{wall / kSecond})); }

std::string name_of(const Member* member) { return member ? member->config.name : "a former node"; }

}  // namespace

Micros miscomputed_at(const Member& member, const GroupView& view) {
  Micros latest = 0;
  for (const Conviction& conviction : view.convictions) {
    if (conviction.node == member.id || conviction.rival == member.id)
      latest = std::max(latest, conviction.found_wall);
  }
  return latest;
}

std::vector<std::string> tell_of_convictions(const GroupView& view) {
  std::vector<std::string> lines;
  for (const Conviction& it : view.convictions) {
    const Member* member = view.find(it.node);
    if (view.self().report.wall - it.heard_wall > kDay && (!member || member->live)) continue;
    if (!it.is_proved()) {
      lines.push_back(fmt::format("{} or {} miscomputes {}, and no third holder can say which: test both",
                                  name_of(member), name_of(view.find(it.rival)), it.work));
      continue;
    }
    lines.push_back(fmt::format(
        "{} miscomputed {} and was stopped; answers that this group finished from {} to {} UTC may be wrong",
        name_of(member), it.work, utc(it.started_wall), utc(it.found_wall)));
  }
  return lines;
}

}  // namespace moehub
