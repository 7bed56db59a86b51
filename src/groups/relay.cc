#include "groups/relay.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kWatchInterval = 200 * kMillisecond;
// By then gossip says whether it serves.
constexpr Micros kDoubtTime = 3 * kSecond;
constexpr Micros kIdleLinkLife = 10 * kSecond;
constexpr size_t kMostMoves = 2;

}  // namespace

Relay::Relay(GroupTable table, const Clock& clock, Transport& transport, RelayListener& listener,
             uint64_t seed)
    : clock_(clock),
      transport_(transport),
      listener_(listener),
      chooser_(std::move(table), transport.self(), seed) {}

StreamId Relay::place(const StreamId& drawn, bool keyed) {
  if (keyed) return drawn.in_group(chooser_.group_for_key(drawn));
  const GroupTable& table = chooser_.table();
  // A draining coordinator refuses, so that the client comes to one that will stay.
  return drawn.in_group(table.draining ? table.home : chooser_.group_with_room({}).value_or(table.home));
}

void Relay::begin(std::variant<Submit, Attach, Cancel> request) {
  Trip made = std::visit([](const auto& one) { return Trip{.reader = one.reader, .id = one.id}; }, request);
  if (Submit* submit = std::get_if<Submit>(&request)) {
    made.owner = submit->request.owner;
    made.keyed = submit->idempotent;
    made.submit = std::move(*submit);
  } else if (const Attach* attach = std::get_if<Attach>(&request)) {
    made.owner = attach->owner;
    made.up_to_date = attach->up_to_date;
  } else {
    made.owner = std::get<Cancel>(request).owner;
    made.cancels = true;
  }
  Trip& trip = trips_[made.reader] = std::move(made);
  if (!send_on(trip)) stranded_.push_back(trip.reader);
}

// False if no coordinator of the stream's group is left to try.
bool Relay::send_on(Trip& trip) {
  const Micros now = clock_.now();
  const GroupId group = trip.id.group();
  // An id of no known group is looked up at home, like any other unknown id.
  const bool at_home = group == chooser_.table().home || !chooser_.find(group);
  if (at_home) {
    if (!trip.tried.empty()) return false;
    trip.control = transport_.self().node();
  } else {
    trip.control = chooser_.coordinator_in(group, trip.tried, [&](NodeId node) {
      const auto remote = remotes_.find(node);
      return remote != remotes_.end() && now < remote->second.doubted_until;
    });
    if (trip.control == 0) return false;
    MOEHUB_PROBE("groups.passed_on");
    Remote& remote = remotes_[trip.control];
    if (remote.trips++ == 0) remote.heard_at = now;
  }
  trip.tried.push_back(trip.control);
  ++trip.attempt;
  const Address to = Address::of(trip.control);
  if (trip.submit) {
    chooser_.count_placed(trip.control);
    trip.submit->reader = trip.wire_id();
    trip.submit->id = trip.id;
    // A coordinator that wakes from a freeze may act on this after another has.
    trip.submit->idempotent = trip.keyed || !at_home;
    transport_.send(to, *trip.submit);
  } else if (trip.cancels) {
    transport_.send(to, Cancel{trip.wire_id(), trip.id, trip.owner});
  } else {
    transport_.send(to, Attach{trip.wire_id(), trip.id, trip.owner, trip.up_to_date});
  }
  return true;
}

void Relay::leave_control(Trip& trip) {
  const auto remote = remotes_.find(std::exchange(trip.control, 0));
  if (remote == remotes_.end()) return;
  --remote->second.trips;
  remote->second.used_at = clock_.now();
}

void Relay::detach(ReaderId reader) {
  const auto found = trips_.find(reader);
  if (found == trips_.end()) return;
  Trip& trip = found->second;
  if (trip.control != 0) transport_.send(Address::of(trip.control), Detach{trip.wire_id()});
  leave_control(trip);
  trips_.erase(found);
}

Relay::Trip* Relay::find_trip(ReaderId wire_id) {
  const auto found = trips_.find(wire_id >> 8);
  return found != trips_.end() && found->second.wire_id() == wire_id ? &found->second : nullptr;
}

void Relay::on_message(const Envelope& envelope) {
  // This may add a coordinator that has dialled back to answer late, so that its link is closed again.
  if (envelope.from.node() != transport_.self().node())
    remotes_[envelope.from.node()].heard_at = clock_.now();
  if (envelope.read(delivered_)) return on_delivered();
  envelope.handle<GroupTable>([&](GroupTable& table) { chooser_.update(std::move(table)); });
  envelope.handle<Opened>([&](Opened& opened) {
    Trip* trip = find_trip(opened.reader);
    if (!trip || std::exchange(trip->opened, true)) return;
    trip->submit.reset();
    trip->progress_at = clock_.now();
    opened.reader = trip->reader;
    listener_.on_opened(std::move(opened));
  });
  envelope.handle<Ended>([&](Ended& ended) {
    Trip* trip = find_trip(ended.reader);
    if (!trip) return;
    ended.reader = trip->reader;
    leave_control(*trip);
    trips_.erase(ended.reader);
    listener_.on_ended(ended);
  });
  envelope.handle<Refused>([&](Refused& refused) {
    if (Trip* trip = find_trip(refused.reader)) on_refused(*trip, std::move(refused));
  });
}

// Every attempt reads from index 0.
void Relay::on_delivered() {
  Trip* trip = find_trip(delivered_.reader);
  if (!trip) return;
  std::vector<Token>& tokens = delivered_.tokens;
  if (delivered_.first_index < trip->delivered) {
    const size_t repeated = trip->delivered - delivered_.first_index;
    if (repeated >= tokens.size()) return;
    tokens.erase(tokens.begin(), tokens.begin() + repeated);
    delivered_.first_index = trip->delivered;
  }
  trip->delivered += tokens.size();
  trip->tried.assign(1, trip->control);
  trip->progress_at = clock_.now();
  delivered_.reader = trip->reader;
  listener_.on_delivered(delivered_);
}

void Relay::on_refused(Trip& trip, Refused refused) {
  const bool at_home = trip.control == transport_.self().node();
  leave_control(trip);
  trip.in_doubt |= refused.why == Refusal::kOutcomeUnknown;
  const bool failed = refused.why == Refusal::kUnavailable || refused.why == Refusal::kOutcomeUnknown;
  if (failed && !at_home && send_on(trip)) {
    MOEHUB_PROBE("groups.tried_next_coordinator");
    return;
  }
  if ((failed || refused.why == Refusal::kOverloaded) && move_to_another_group(trip)) return;
  give_up(trip, std::move(refused));
}

// No client knows the id yet. If the first group did save the request, nobody reads it there, and so nobody
// computes it, unless it runs in the background.
bool Relay::move_to_another_group(Trip& trip) {
  if (!trip.submit || trip.keyed || (trip.in_doubt && trip.submit->request.background) ||
      trip.left.size() >= kMostMoves || chooser_.table().draining) {
    return false;
  }
  trip.left.push_back(trip.id.group());
  const std::optional<GroupId> group = chooser_.group_with_room(trip.left);
  if (!group) return false;
  MOEHUB_PROBE("groups.moved_new_stream");
  trip.id = trip.id.in_group(*group);
  trip.in_doubt = false;
  trip.tried.clear();
  if (!send_on(trip)) stranded_.push_back(trip.reader);
  listener_.on_moved(trip.reader, StreamId(trip.id));
  return true;
}

void Relay::give_up(Trip& trip, Refused refused) {
  const bool says_unsaved = refused.why == Refusal::kUnavailable || refused.why == Refusal::kOverloaded;
  if (says_unsaved && trip.in_doubt && (trip.submit || trip.cancels)) refused.why = Refusal::kOutcomeUnknown;
  refused.reader = trip.reader;
  trips_.erase(refused.reader);
  listener_.on_refused(refused);
}

void Relay::on_link_down(Address peer) {
  if (remotes_.contains(peer.node())) lose(peer.node());
}

void Relay::lose(NodeId coordinator) {
  remotes_.at(coordinator).doubted_until = clock_.now() + kDoubtTime;
  for (auto& [reader, trip] : trips_) {
    if (trip.control != coordinator) continue;
    MOEHUB_PROBE("groups.coordinator_lost");
    leave_control(trip);
    trip.in_doubt = true;
    if (!send_on(trip)) stranded_.push_back(reader);
  }
}

Micros Relay::poll() {
  if (remotes_.empty() && stranded_.empty()) return kNever;
  const Micros now = clock_.now();
  if (now >= watched_at_ + kWatchInterval) {
    watch_remotes(now);
    end_stalls(now);
  }
  for (const ReaderId reader : std::exchange(stranded_, {})) {
    const auto found = trips_.find(reader);
    if (found == trips_.end() || move_to_another_group(found->second)) continue;
    MOEHUB_PROBE("groups.unreachable");
    give_up(found->second, {.message = fmt::format("no coordinator of group {} can be reached from this one",
                                                   found->second.id.group())});
  }
  return stranded_.empty() ? watched_at_ + kWatchInterval : now;
}

// Each coordinator times a stall from when the reader came to it, so after a change only this lane knows.
void Relay::end_stalls(Micros now) {
  const Micros limit = chooser_.table().stall_timeout;
  std::vector<ReaderId> stalled;
  for (const auto& [reader, trip] : trips_) {
    if (trip.opened && trip.tried.size() > 1 && now - trip.progress_at >= limit) stalled.push_back(reader);
  }
  for (const ReaderId reader : stalled) {
    MOEHUB_PROBE("groups.stalled");
    detach(reader);
    listener_.on_refused(
        {reader, Refusal::kStalled,
         fmt::format("the stream has made no progress for {:g} s", static_cast<double>(limit) / kSecond)});
  }
}

void Relay::watch_remotes(Micros now) {
  // While this lane stood still it asked nobody, so that time is nobody else's silence.
  const Micros overslept = now - std::exchange(watched_at_, now) - kWatchInterval;
  std::vector<NodeId> silent;
  for (auto entry = remotes_.begin(); entry != remotes_.end();) {
    auto& [node, remote] = *entry;
    if (remote.trips == 0 && now - remote.used_at > kIdleLinkLife) {
      transport_.hang_up(Address::of(node));
      entry = remotes_.erase(entry);
      continue;
    }
    remote.heard_at = std::min(now, remote.heard_at + overslept);
    const Micros quiet = remote.trips > 0 ? now - remote.heard_at : 0;
    if (quiet > chooser_.table().silence_timeout + 2 * kWatchInterval) {
      silent.push_back(node);
    } else if (quiet >= kWatchInterval) {
      transport_.send(Address::of(node), AreYouThere{});
    }
    ++entry;
  }
  for (const NodeId node : silent) {
    MOEHUB_PROBE("groups.coordinator_silent");
    for (const auto& [reader, trip] : trips_) {
      if (trip.control == node) transport_.send(Address::of(node), Detach{trip.wire_id()});
    }
    lose(node);
  }
}

}  // namespace moehub
