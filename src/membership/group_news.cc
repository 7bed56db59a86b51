#include "membership/group_news.h"

#include <algorithm>

namespace moehub {

GroupNews news_of(const GroupView& view, uint32_t tokens_per_second) {
  GroupNews news{.group = view.group(),
                 .age = 0,
                 .serving = view.sees_majority() && view.missing_parts().empty(),
                 .nodes = static_cast<uint32_t>(view.members().size()),
                 .min_copies = view.copies().empty() ? 0 : std::ranges::min(view.copies()),
                 .tokens_per_second = tokens_per_second,
                 .keys = view.self().report.coordinator.keys,
                 .model_fingerprint = view.self().report.coordinator.hosting.model_fingerprint,
                 .standby = view.config().is_standby(view.group()),
                 .store_format = view.self().report.coordinator.store_format};
  uint64_t admitted_at_most = 0;
  uint32_t waiting = 0;
  for (const Member& member : view.members()) {
    news.nodes_up += member.live;
    if (member.is_worker()) {
      if (!member.available() || member.report.worker.loaded.empty()) continue;
      ++news.workers;
      news.speed += member.config.speed;
      continue;
    }
    const NodeReport& report = member.report;
    const bool serving = member.available() && report.coordinator.caught_up;
    const Hosting& hosting = report.coordinator.hosting;
    const uint32_t streams = report.coordinator.streams + hosting.guests;
    news.coordinators.push_back(
        {.node = member.id,
         .serving = serving,
         .streams = member.live ? streams - std::min(streams, hosting.streams_away) : 0,
         .lags = report.lags,
         .hosts =
             member.staying() && hosting.takes_guests && hosting.model_fingerprint == news.model_fingerprint,
         .spare_streams = hosting.spare_streams});
    if (serving) admitted_at_most += view.config().settings.max_running_streams;
    if (member.live) waiting += report.hubs.waiting_streams;
  }
  // A few streams are always waiting, for their route.
  news.full = news.streams() >= admitted_at_most || waiting > news.workers + news.streams() / 8;
  return news;
}

}  // namespace moehub
