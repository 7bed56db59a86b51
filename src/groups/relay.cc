#include "groups/relay.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/check.h"
#include "base/probe.h"
#include "protocol/time_limits.h"

namespace moehub {
namespace {

using Trouble = CoordinatorWatch::Trouble;

constexpr Micros kRoundInterval = 200 * kMillisecond;
// A request that has waited in one coordinator's queue is not made to wait in the next.
constexpr Micros kPromptRefusal = kSecond;
constexpr size_t kMostMoves = 2;
constexpr uint8_t kMostTimesLate = 8;
constexpr const char* kMayBeUnmarked =
    "this Idempotency-Key may have a stream that an earlier release began with another model; send a new "
    "request with a new version 7 UUID as its key, or with none";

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
  return drawn.in_group(table.draining ? table.home : group_with_room({}).value_or(table.home));
}

// Gossip may say that a group serves although this lane cannot reach it.
std::optional<GroupId> Relay::group_with_room(const std::vector<GroupId>& left) const {
  std::vector<GroupId> avoided = left;
  for (const GroupNews& group : chooser_.table().groups) {
    const auto is_doubted = [this](const CoordinatorLoad& one) { return watch_.doubts(one.node); };
    if (std::ranges::all_of(group.coordinators, is_doubted)) avoided.push_back(group.group);
  }
  const std::optional<GroupId> reachable = chooser_.group_with_room(avoided);
  return reachable ? reachable : chooser_.group_with_room(left);
}

void Relay::begin(StreamOrder request, UnmarkedClues unmarked) {
  Trip made = std::visit([](const auto& one) { return Trip{.reader = one.reader, .id = one.id}; }, request);
  if (Submit* submit = std::get_if<Submit>(&request)) {
    made.owner = submit->request.owner;
    made.keyed = submit->idempotent;
    if (submit->key.digest != 0) {
      submit->key.epoch = chooser_.key_epoch(submit->request.model_fingerprint);
      made.to_search = chooser_.groups_to_search(made.id, submit->key.epoch);
      made.unmarked = std::move(unmarked);
    }
    made.submit = std::move(*submit);
  } else if (const Attach* attach = std::get_if<Attach>(&request)) {
    made.owner = attach->owner;
    made.up_to_date = attach->up_to_date;
    made.passive = attach->passive;
  } else if (const Erase* erase = std::get_if<Erase>(&request)) {
    made.erase = *erase;
    made.cancels = true;
  } else if (const ListBegan* began = std::get_if<ListBegan>(&request)) {
    made.owner = began->owner;
    made.list_began = true;
  } else {
    made.owner = std::get<Cancel>(request).owner;
    made.cancels = true;
  }
  made.progress_at = clock_.now();
  Trip& trip = trips_[made.reader] = std::move(made);
  if (!send_on(trip)) stranded_.push_back(trip.reader);
}

// 0 if no coordinator of the stream's group is left to try.
NodeId Relay::next_control(const Trip& trip) const {
  const GroupTable& table = chooser_.table();
  // An id of no known group is looked up at home, like any other unknown id.
  const GroupId group = chooser_.find(trip.group()) ? trip.group() : table.home;
  if (group == table.home && !table.gateway) return trip.tried.empty() ? transport_.self().node() : 0;
  return chooser_.coordinator_in(group, trip.tried, [this](NodeId node) { return watch_.doubts(node); });
}

bool Relay::send_on(Trip& trip, NodeId failed) {
  trip.control = next_control(trip);
  if (trip.control == 0) return false;
  if (!is_own(trip.control)) {
    MOEHUB_PROBE("groups.passed_on");
    watch_.add_reader(trip.control);
  }
  trip.tried.push_back(trip.control);
  trip.departures = transport_.departures(Address::of(trip.control));
  // A link can be dead unnoticed, and a request that was sent on it could no longer go to another group.
  const bool may_move = trip.submit && !trip.keyed && !trip.in_doubt && chooser_.table().groups.size() > 1;
  trip.held = may_move && !is_own(trip.control) && !watch_.is_in_touch(trip.control);
  if (trip.held) {
    held_.push_back(trip.reader);
  } else {
    send_to_control(trip, failed);
  }
  return true;
}

void Relay::send_held(NodeId control) {
  for (const ReaderId reader : std::exchange(held_, {})) {
    const auto found = trips_.find(reader);
    if (found == trips_.end() || !found->second.held) continue;
    Trip& trip = found->second;
    if (trip.control != control) {
      held_.push_back(reader);
      continue;
    }
    trip.held = false;
    trip.departures = transport_.departures(Address::of(control));
    send_to_control(trip);
  }
}

void Relay::send_to_control(Trip& trip, NodeId failed) {
  ++trip.attempt;
  trip.sent_at = clock_.now();
  const Address to = Address::of(trip.control);
  if (!trip.to_search.empty()) return transport_.send(to, search_of(trip));
  if (trip.submit || trip.opened) chooser_.count_placed(trip.control);
  if (trip.submit) {
    trip.submit->reader = trip.wire_id();
    trip.submit->id = trip.id;
    // A coordinator that wakes from a freeze may act on this after another has.
    trip.submit->idempotent = trip.keyed || !is_own(trip.control);
    trip.submit->only_copy = !trip.keyed && !is_own(trip.control) && !trip.in_doubt;
    if (trip.submit->only_copy) trip.submit->boots_mark = boots_marks_[trip.control];
    trip.submit->sent_wall = wall_at(trip.control);
    transport_.send(to, *trip.submit);
  } else if (trip.erase) {
    trip.erase->reader = trip.wire_id();
    trip.erase->sent_wall = wall_at(trip.control);
    transport_.send(to, *trip.erase);
  } else if (trip.list_began) {
    transport_.send(to, ListBegan{trip.wire_id(), trip.id, trip.owner});
  } else if (trip.cancels) {
    transport_.send(to, Cancel{trip.wire_id(), trip.id, trip.owner, wall_at(trip.control)});
  } else {
    transport_.send(to, Attach{trip.wire_id(), trip.id, trip.owner, trip.up_to_date, failed, trip.passive});
  }
}

// This machine's clock may be ahead, which would make a late message look fresh. A date of 0 is always sent
// back.
Micros Relay::wall_at(NodeId coordinator) const {
  const auto told = wall_offsets_.find(coordinator);
  if (told != wall_offsets_.end()) return clock_.now() + told->second;
  return is_own(coordinator) ? clock_.wall() : 0;
}

void Relay::count_time_queued(Trip& trip) const {
  if (trip.submit && trip.to_search.empty()) trip.submit->queued_for += clock_.now() - trip.sent_at;
}

void Relay::on_too_late(Trip& trip, const TooLate& late) {
  MOEHUB_PROBE("groups.dated_again");
  wall_offsets_[trip.control] = late.wall - clock_.now();
  boots_marks_[trip.control] = late.boots_mark;
  count_time_queued(trip);
  if (++trip.times_late <= kMostTimesLate) return send_to_control(trip);
  on_refused(
      trip, {.why = Refusal::kUnavailable, .message = "the request keeps reaching its coordinator too late"});
}

FindKeyed Relay::search_of(const Trip& trip) {
  MOEHUB_CHECK(trip.submit.has_value());
  KeyQuery query{trip.owner, trip.id.in_group(trip.group()), trip.submit->key.digest, trip.unmarked};
  for (StreamId& id : query.unmarked.ids) id = id.in_group(trip.group());
  return {trip.wire_id(), std::move(query)};
}

void Relay::on_searched(Trip& trip, const KeyedFound& answer) {
  MOEHUB_CHECK(trip.submit.has_value());
  const std::optional<StreamId>& found = answer.id;
  leave_control(trip);
  trip.tried.clear();
  trip.to_search.erase(trip.to_search.begin(), found ? trip.to_search.end() : trip.to_search.begin() + 1);
  trip.may_be_unmarked |= answer.may_be_unmarked;
  if (!found && trip.to_search.empty() && trip.may_be_unmarked)
    return give_up(trip, {.why = Refusal::kWrongModel, .message = kMayBeUnmarked});
  const bool renamed = found && *found != trip.id;
  if (renamed) {
    MOEHUB_PROBE("groups.key_found_under_another_id");
    trip.id = *found;
    trip.up_to_date = trip.submit->up_to_date;
    trip.submit.reset();
  }
  if (!send_on(trip)) stranded_.push_back(trip.reader);
  if (renamed) listener_.on_moved(trip.reader, *found);
}

void Relay::leave_control(Trip& trip) {
  watch_.remove_reader(std::exchange(trip.control, 0), std::exchange(trip.flowing, false));
  trip.moved = true;
}

ReaderId Relay::finish(Trip& trip) {
  const ReaderId reader = trip.reader;
  leave_control(trip);
  trips_.erase(reader);
  return reader;
}

void Relay::detach(ReaderId reader, bool with_grace) {
  const auto found = trips_.find(reader);
  if (found == trips_.end()) return;
  Trip& trip = found->second;
  if (trip.control != 0) transport_.send(Address::of(trip.control), Detach{trip.wire_id(), with_grace});
  finish(trip);
}

Relay::Trip* Relay::find_trip(NodeId from, ReaderId wire_id) {
  const auto found = trips_.find(wire_id >> 8);
  if (found == trips_.end()) return nullptr;
  return found->second.control == from && found->second.wire_id() == wire_id ? &found->second : nullptr;
}

void Relay::on_message(const Envelope& envelope) {
  const NodeId from = envelope.from.node();
  const Micros now = clock_.now();
  const Micros as_of = is_own(from) ? now : watch_.on_heard(from, now);
  if (envelope.read(delivered_)) return on_delivered(from, now, as_of);
  envelope.handle<StillHere>([&](const StillHere& answer) {
    watch_.on_answer(from, answer);
    send_held(from);
  });
  envelope.handle<GroupTable>([&](GroupTable& table) { chooser_.update(std::move(table)); });
  envelope.handle<KeyedFound>([&](const KeyedFound& found) {
    Trip* trip = find_trip(from, found.reader);
    if (trip && !trip->to_search.empty()) on_searched(*trip, found);
  });
  envelope.handle<TooLate>([&](const TooLate& late) {
    if (Trip* trip = find_trip(from, late.reader)) on_too_late(*trip, late);
  });
  envelope.handle<CutOff>([&](const CutOff& cut_off) {
    Trip* trip = find_trip(from, cut_off.reader);
    if (!trip || !trip->erase) return;
    if (!listener_.is_awaited(trip->reader)) {
      MOEHUB_PROBE("groups.erasure_given_up");
      leave_control(*trip);
      return give_up(*trip, {.message = "keep the connection open for the streams to be erased"});
    }
    trip->erase->cut_off_wall = cut_off.wall;
    send_to_control(*trip);
  });
  envelope.handle<Opened>([&](Opened& opened) {
    Trip* trip = find_trip(from, opened.reader);
    if (!trip || std::exchange(trip->opened, true)) return;
    trip->submit.reset();
    trip->progress_at = now;
    opened.reader = trip->reader;
    listener_.on_opened(std::move(opened), std::max(as_of, trip->sent_at));
  });
  envelope.handle<Ended>([&](Ended& ended) {
    Trip* trip = find_trip(from, ended.reader);
    if (!trip) return;
    const Micros sent_at = trip->sent_at;
    ended.reader = finish(*trip);
    listener_.on_ended(ended, std::max(as_of, sent_at));
  });
  envelope.handle<EraseAnswer>([&](EraseAnswer& answer) {
    Trip* trip = find_trip(from, answer.reader);
    if (!trip) return;
    answer.reader = finish(*trip);
    listener_.on_erased(answer);
  });
  envelope.handle<Refused>([&](Refused& refused) {
    if (Trip* trip = find_trip(from, refused.reader)) on_refused(*trip, std::move(refused));
  });
}

// Every attempt reads from index 0.
void Relay::on_delivered(NodeId from, Micros now, Micros as_of) {
  Trip* trip = find_trip(from, delivered_.reader);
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
  trip->moved = trip->went_round = false;
  if (!is_own(from) && !tokens.empty()) {
    const bool flowed = std::exchange(trip->flowing, true);
    watch_.on_tokens(from, flowed ? std::optional(now - trip->progress_at) : std::nullopt, now);
  }
  trip->progress_at = now;
  delivered_.reader = trip->reader;
  listener_.on_delivered(delivered_, std::max(as_of, trip->sent_at));
}

void Relay::on_refused(Trip& trip, Refused refused) {
  const bool at_home = is_own(trip.control);
  leave_control(trip);
  trip.in_doubt |= refused.why == Refusal::kOutcomeUnknown;
  const bool failed = refused.why == Refusal::kUnavailable || refused.why == Refusal::kOutcomeUnknown;
  const bool overloaded = refused.why == Refusal::kOverloaded;
  trip.may_fit |= !refused.never_fits;
  if (overloaded) count_time_queued(trip);
  const bool room_may_be_near = overloaded && chooser_.table().gateway &&
                                clock_.now() - trip.progress_at < kPromptRefusal &&
                                !watch_.doubts(next_control(trip));
  if ((failed || room_may_be_near) && !at_home && send_on(trip)) {
    MOEHUB_PROBE("groups.tried_next_coordinator");
    return;
  }
  if ((failed || overloaded) && move_to_another_group(trip)) return;
  if (failed && wait_for_another_round(trip)) return;
  give_up(trip, std::move(refused));
}

// A gateway's client has nowhere else to go. end_stalls() bounds the wait of a reader that is open.
bool Relay::wait_for_another_round(Trip& trip) {
  if (!chooser_.table().gateway || (!trip.opened && clock_.now() - trip.progress_at >= kHoldTime))
    return false;
  MOEHUB_PROBE("groups.waited_for_a_coordinator");
  waiting_.push_back(trip.reader);
  return true;
}

// No client knows the id yet. A request that the first group may have saved stays there, since nobody could
// erase that copy.
bool Relay::move_to_another_group(Trip& trip) {
  if (!trip.submit || trip.keyed || trip.in_doubt || trip.left.size() >= kMostMoves ||
      chooser_.table().draining) {
    return false;
  }
  std::vector<GroupId> left = trip.left;
  left.push_back(trip.id.group());
  const std::optional<GroupId> group = group_with_room(left);
  if (!group) return false;
  trip.left = std::move(left);
  MOEHUB_PROBE("groups.moved_new_stream");
  trip.id = trip.id.in_group(*group);
  trip.tried.clear();
  if (!send_on(trip)) stranded_.push_back(trip.reader);
  listener_.on_moved(trip.reader, StreamId(trip.id));
  return true;
}

void Relay::give_up(Trip& trip, Refused refused) {
  const bool says_unsaved = refused.why == Refusal::kUnavailable || refused.why == Refusal::kOverloaded;
  if (says_unsaved && trip.in_doubt && (trip.submit || trip.cancels)) refused.why = Refusal::kOutcomeUnknown;
  refused.never_fits &= !trip.may_fit && !trip.in_doubt;
  refused.reader = trip.reader;
  trips_.erase(refused.reader);
  listener_.on_refused(refused);
}

void Relay::on_link_down(Address peer) {
  if (watch_.knows(peer.node())) leave(peer.node(), Trouble::kGone);
}

void Relay::leave(NodeId coordinator, Trouble trouble) {
  watch_.doubt(coordinator);
  const std::optional<uint64_t> departures = transport_.departures(Address::of(coordinator));
  bool any_unsent = false;
  for (auto& [reader, trip] : trips_) {
    if (trip.control != coordinator || (trouble != Trouble::kGone && next_control(trip) == 0)) continue;
    if (trouble == Trouble::kGone) MOEHUB_PROBE("groups.coordinator_lost");
    if (trouble == Trouble::kSilent) MOEHUB_PROBE("groups.coordinator_silent");
    if (trouble == Trouble::kStarved) MOEHUB_PROBE("groups.coordinator_starved");
    if (trouble == Trouble::kNotServing) MOEHUB_PROBE("groups.coordinator_not_serving");
    // Also after a broken link: news of that can come after the reader was sent on a new one.
    transport_.send(Address::of(coordinator), Detach{trip.wire_id()});
    leave_control(trip);
    const bool unsent = trouble == Trouble::kGone && trip.submit && !trip.keyed && departures &&
                        trip.departures == departures;
    any_unsent |= unsent;
    trip.in_doubt |= trip.to_search.empty() && !unsent && !trip.held;
    if (!send_on(trip, coordinator)) stranded_.push_back(reader);
  }
  // Those must stay unsent.
  if (any_unsent) transport_.hang_up(Address::of(coordinator));
}

Micros Relay::poll() {
  if (watch_.next_look() == kNever && stranded_.empty() && waiting_.empty()) return kNever;
  const Micros now = clock_.now();
  if (now >= watch_.next_look()) {
    for (const auto& [node, trouble] : watch_.look()) leave(node, trouble);
  }
  if (now >= next_round_) {
    next_round_ = now + kRoundInterval;
    end_stalls(now);
    for (const ReaderId reader : std::exchange(waiting_, {})) {
      const auto found = trips_.find(reader);
      if (found == trips_.end()) continue;
      found->second.tried.clear();
      if (!send_on(found->second)) stranded_.push_back(reader);
    }
  }
  settle_stranded();
  return stranded_.empty() ? std::min(watch_.next_look(), next_round_) : now;
}

void Relay::settle_stranded() {
  for (const ReaderId reader : std::exchange(stranded_, {})) {
    const auto found = trips_.find(reader);
    if (found == trips_.end()) continue;
    Trip& trip = found->second;
    if (move_to_another_group(trip) || wait_for_another_round(trip)) continue;
    // Links that broke together count as tried, though all may be back.
    if (trip.opened && !std::exchange(trip.went_round, true)) {
      waiting_.push_back(reader);
      continue;
    }
    MOEHUB_PROBE("groups.unreachable");
    give_up(trip,
            {.message = fmt::format("no coordinator of group {} can be reached from here", trip.group())});
  }
}

// Each coordinator times a stall from when the reader came to it, so after a change only this lane knows.
void Relay::end_stalls(Micros now) {
  const Micros limit = chooser_.table().stall_timeout;
  std::vector<ReaderId> stalled;
  for (const auto& [reader, trip] : trips_) {
    if (trip.opened && trip.moved && now - trip.progress_at >= limit) stalled.push_back(reader);
  }
  for (const ReaderId reader : stalled) {
    MOEHUB_PROBE("groups.stalled");
    detach(reader);
    listener_.on_refused(
        {reader, Refusal::kStalled,
         fmt::format("the stream has made no progress for {:g} s", static_cast<double>(limit) / kSecond)});
  }
}

}  // namespace moehub
