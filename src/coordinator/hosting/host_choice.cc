#include "coordinator/hosting/host_choice.h"

#include <algorithm>
#include <bit>
#include <set>

#include <xxhash.h>

namespace moehub {
namespace {

// In a larger cluster only the meeting places are asked.
constexpr size_t kMostGroupsAllAsked = 8;
// The blocks that end 16, 32, 64... blocks into a stream are its *milestones*.
constexpr size_t kFirstMilestone = 16;
// The first to compute a long stretch is likely to be followed by others, so the place where they will look
// counts as having this part of it.
constexpr double kWorthOfMeeting = 0.25;
// A round trip this long costs as much as a block, and is too far for a meeting.
constexpr Micros kDistant = 5 * kMillisecond;
// Each stream that a host has beyond this costs as much as a block. So a prefix that everybody uses is soon
// computed in every group, while a long conversation stays where it is.
constexpr double kLoadAllowance = 1.25;
constexpr double kLoadSlack = 8;
constexpr uint32_t kBlocksWorthAQueue = 16;

// Every keeper chooses alike, by rendezvous hashing.
GroupId meeting_place(std::span<const HostCandidate> candidates, const BlockName& milestone,
                      bool needs_room) {
  const auto rank = [&](const HostCandidate& it) {
    return std::tuple(it.round_trip_us < kDistant, !needs_room || !it.is_full,
                      XXH3_64bits_withSeed(&it.group, sizeof it.group, milestone[0]));
  };
  return std::ranges::max_element(candidates, {}, rank)->group;
}

// In blocks.
double cost_of_visit(const HostCandidate& other, const HostCandidate& usual) {
  const double as_busy = 1.0 * usual.streams * std::max(other.speed, 1U) / std::max(usual.speed, 1U);
  const Micros detour = std::max<Micros>(0, other.round_trip_us - usual.round_trip_us) / kDistant;
  return static_cast<double>(kBlocksWorthAVisit - 1 + detour + (other.is_full ? kBlocksWorthAQueue : 0)) +
         std::max(0.0, other.streams - as_busy * kLoadAllowance - kLoadSlack);
}

}  // namespace

std::vector<HostCandidate> hosts_worth_asking(std::span<const HostCandidate> candidates,
                                              std::span<const BlockName> names) {
  std::set<GroupId> meeting_places;
  for (size_t milestone = kFirstMilestone; milestone <= names.size(); milestone *= 2) {
    for (const bool needs_room : {false, true})
      meeting_places.insert(meeting_place(candidates, names[milestone - 1], needs_room));
  }
  std::vector<HostCandidate> asked{candidates.front()};
  std::ranges::copy_if(candidates.subspan(1), std::back_inserter(asked), [&](const HostCandidate& other) {
    return (candidates.size() <= kMostGroupsAllAsked || meeting_places.contains(other.group)) &&
           cost_of_visit(other, candidates.front()) < static_cast<double>(names.size());
  });
  return asked;
}

NodeId best_host(std::span<const HostCandidate> asked, std::span<const BlockName> names) {
  const size_t known = std::ranges::max_element(asked, {}, &HostCandidate::blocks)->blocks;
  const size_t milestone = std::max(kFirstMilestone, std::bit_ceil(known + 1));
  const std::optional<GroupId> meeting = milestone <= names.size()
                                             ? std::optional(meeting_place(asked, names[milestone - 1], true))
                                             : std::nullopt;
  const auto worth = [&](const HostCandidate& it) {
    const double unknown = static_cast<double>(names.size() - known);
    return it.blocks + (it.group == meeting ? kWorthOfMeeting * unknown : 0) -
           (it.host == asked.front().host ? 0 : cost_of_visit(it, asked.front()));
  };
  return std::ranges::max_element(asked, {}, worth)->host;
}

}  // namespace moehub
