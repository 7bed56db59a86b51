#include "streams/replication/standing.h"

#include <algorithm>
#include <set>

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace moehub {
namespace {

void judge_by_page(Standing& standing, const HostPage& page) {
  const uint64_t counter = own_write_counter(standing);
  if (page.names(counter)) return;
  standing.provenance->proved = false;
  // A restore commits without the page.
  if (page.is_blank() || (standing.provenance->restored && counter > page.writing)) return;
  if (standing.disk == DiskState::kEmpty) return standing.boots.clear();
  MOEHUB_PROBE("records.disk_not_as_left");
  spdlog::warn("the stream store is not as this host last wrote it; older streams wait for every peer");
  suspect(standing);
}

}  // namespace

uint64_t own_write_counter(const Standing& standing) {
  const size_t seat = std::ranges::find(standing.members, standing.self) - standing.members.begin();
  return seat < standing.write_counters.size() ? standing.write_counters[seat] : 0;
}

void suspect(Standing& standing) {
  // Until it has caught up under the new names, this disk still stands for one of the former group's.
  std::optional<FormerGroup>& former = standing.provenance->former;
  if (former && standing.disk != DiskState::kIntact) former->intact = false;
  standing.disk = DiskState::kBehind;
  standing.boots.clear();
  standing.provenance->proved = false;
}

Standing blank_standing(std::vector<NodeId> members, NodeId self) {
  std::ranges::sort(members);
  Standing blank{.members = members, .self = self};
  blank.write_counters.resize(members.size());
  blank.lost_versions.resize(members.size());
  blank.provenance.emplace();
  return blank;
}

Result<Standing> resume_standing(const Standing& blank, std::optional<Standing> stored,
                                 const DiskEvidence& evidence) {
  const auto& [salvaged, place, page, takeover, distrusts_restarts] = evidence;
  const bool is_nameless = stored && stored->members.empty();
  if (is_nameless) stored.reset();
  if (stored && stored->members == blank.members && stored->self != blank.self) {
    // A damaged store may have held a peer's file.
    if (!salvaged) return fail("the data folder belongs to another coordinator");
    stored.reset();
  }
  Standing standing = stored.value_or(blank);
  if (!stored) standing.provenance = Provenance{place};
  // Any group may have written it. A lone member has been told to go on before it salvages.
  if (is_nameless && blank.members.size() > 1) standing.provenance->former = FormerGroup{.self = blank.self};
  const bool copied = std::exchange(standing.provenance->place, place) != place;
  if (copied && !salvaged) {
    MOEHUB_PROBE("records.disk_copied");
    spdlog::warn("the stream store's files have been copied or replaced; older streams wait for every peer");
  }
  const bool may_be_left_out = stored && takeover != 0 && standing.provenance->takeover != takeover;
  if (may_be_left_out) {
    spdlog::warn(
        "the group may have gone on without this stream store since it was last used; older streams wait for "
        "every peer");
  }
  if (takeover != 0) standing.provenance->takeover = takeover;
  if (salvaged || copied || may_be_left_out) suspect(standing);
  judge_by_page(standing, page);
  // Even a proved disk, since a snapshot can take the page and the workers' memory along.
  if (distrusts_restarts && stored) suspect(standing);
  return standing;
}

Standing regrouped(Standing blank, const Standing& stored) {
  MOEHUB_PROBE("records.regrouped");
  for (size_t seat = 0; seat < blank.members.size(); ++seat) {
    const NodeId member = blank.members[seat];
    const auto old = std::ranges::find(stored.members, member == blank.self ? stored.self : member);
    if (old != stored.members.end())
      blank.write_counters[seat] = stored.write_counters[old - stored.members.begin()];
  }
  blank.disk = DiskState::kBehind;
  blank.provenance = stored.provenance;
  blank.provenance->proved = false;
  blank.provenance->witnesses.clear();
  blank.provenance->former = FormerGroup{stored.members, stored.self, stored.disk == DiskState::kIntact};
  spdlog::warn("the stream store was written by a group with other coordinators, and is being taken over");
  return blank;
}

bool holds_former_streams(const FormerGroup& own, const std::vector<FormerGroup>& peers) {
  std::set<NodeId> present{own.self};
  std::set<NodeId> intact;
  if (own.intact) intact.insert(own.self);
  for (const FormerGroup& peer : peers) {
    if (peer.members != own.members) continue;
    if (!peer.awaited) return true;
    present.insert(peer.self);
    if (peer.intact) intact.insert(peer.self);
  }
  return present.size() == own.members.size() || intact.size() > own.members.size() / 2;
}

}  // namespace moehub
