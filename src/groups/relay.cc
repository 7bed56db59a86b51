#include "groups/relay.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/probe.h"
#include "protocol/time_limits.h"

namespace moehub {
namespace {

using enum RequestStage;
using Trouble = CoordinatorWatch::Trouble;

constexpr Micros kLookInterval = 200 * kMillisecond;
// A flex request would wait afresh in each coordinator's queue, and its lane sends it again anyway.
constexpr Micros kPromptRefusal = kSecond;
constexpr Micros kRestBetweenSearches = 50 * kMillisecond;
constexpr size_t kMostMoves = 2;
constexpr uint8_t kMostTimesLate = 8;
constexpr const char* kMayBeUnmarked =
    "this Idempotency-Key may have a stream that an earlier release began with another model; send a new "
    "request with a new version 7 UUID as its key, or with none";
constexpr const char* kKeyReused = "this Idempotency-Key was first sent with another request; send a new key";

}  // namespace

std::string file_lacks_group(GroupId group) {
  return fmt::format(
      "this node's cluster file lacks group {0}; if that is gone for good, run `moehub group forget {0}`",
      group);
}

Relay::Relay(GroupTable table, const Clock& clock, Transport& transport, RelayListener& listener,
             uint64_t seed)
    : clock_(clock),
      transport_(transport),
      listener_(listener),
      chooser_(std::move(table), transport.self(), seed),
      random_(seed + transport.self().bits) {}

StreamId Relay::place(const StreamId& drawn, std::optional<uint64_t> key_hash, uint64_t model_fingerprint) {
  if (key_hash) return drawn.in_group(chooser_.group_for_key(*key_hash));
  const GroupTable& table = chooser_.table();
  // A draining coordinator refuses, so that the client comes to one that will stay.
  if (table.draining) return drawn.in_group(table.home);
  const std::optional<GroupId> group = group_with_room({}, model_fingerprint);
  return drawn.in_group(group ? *group : chooser_.group_to_wait_in(model_fingerprint));
}

// Gossip may say that a group serves although this lane cannot reach it.
std::optional<GroupId> Relay::group_with_room(const std::vector<GroupId>& left, uint64_t model) const {
  std::vector<GroupId> avoided = left;
  for (const GroupNews& group : chooser_.table().groups) {
    const auto is_doubted = [this](const CoordinatorLoad& one) { return watch_.doubts(one.node); };
    if (std::ranges::all_of(group.coordinators, is_doubted)) avoided.push_back(group.group);
  }
  const std::optional<GroupId> reachable = chooser_.group_with_room(avoided, model);
  return reachable ? reachable : chooser_.group_with_room(left, model);
}

void Relay::begin_round(Trip& trip) {
  trip.begin_round(chooser_, clock_.now(), random_());
  trips_[trip.reader()] = &trip;
  send_or_strand(trip);
}

bool Relay::awaits_census(const Trip& trip) const {
  return chooser_.find(trip.group()) == nullptr && !table().is_whole_for(trip.round_.progress_at);
}

std::string Relay::why_out_of_reach(const Trip& trip) const {
  if (awaits_census(trip)) return kGroupsUnknown;
  const GroupNews* row = chooser_.find(trip.group());
  // The last to be tried is often one that is down, after those that are up have refused.
  if (row != nullptr && row->fresh() && !row->coordinators.empty()) {
    const bool lacks_layers =
        !row->serving && row->min_copies == 0 && (trip.has<Submit>() || trip.has<Attach>());
    return fmt::format("each coordinator of group {} has refused or is out of reach; {}", trip.group(),
                       lacks_layers ? "no live worker holds some of its layers" : "`moehub status` says why");
  }
  if (row == nullptr || !row->coordinators.empty())
    return fmt::format("no coordinator of group {} can be reached from here", trip.group());
  return file_lacks_group(trip.group());
}

// 0 if no coordinator of the stream's group is left to try.
NodeId Relay::next_control(const Trip& trip) const {
  const GroupTable& table = chooser_.table();
  const std::vector<NodeId>& tried = trip.round_.tried;
  if (awaits_census(trip)) return 0;
  // An id of a group that does not exist is looked up at home, like any other unknown id. So is a key,
  // instead of in a group that has been removed since its search began.
  const GroupId group = chooser_.find(trip.group()) != nullptr ? trip.group() : table.home;
  const NodeId self = transport_.self().node();
  const bool needs_tokens = trip.has<Submit>() || trip.has<Attach>();
  if (group == table.home && !table.gateway && !(own_node_lags_ && needs_tokens))
    return std::ranges::count(tried, self) == 0 ? self : 0;
  return chooser_.coordinator_in(group, tried,
                                 [this](NodeId node) { return is_own(node) || watch_.doubts(node); });
}

bool Relay::send_on(Trip& trip, NodeId failed) {
  const NodeId control = trip.round_.control = next_control(trip);
  if (control == 0) return false;
  if (!is_own(control)) {
    MOEHUB_PROBE("groups.passed_on");
    watch_.add_reader(control);
  }
  trip.round_.tried.push_back(control);
  trip.round_.departures = transport_.departures(Address::of(control));
  // A link can be dead unnoticed, and a request that was sent on it could no longer go to another group.
  const bool may_move = trip.is_only_copy() && chooser_.table().groups.size() > 1;
  if (may_move && !is_own(control) && !watch_.is_in_touch(control)) {
    trip.stage_.enter(kHeld);
    held_.push_back(trip.reader());
  } else {
    send_to_control(trip, failed);
  }
  return true;
}

void Relay::send_or_strand(Trip& trip, NodeId failed) {
  if (!send_on(trip, failed)) stranded_.push_back(trip.reader());
}

void Relay::send_held(NodeId control) {
  for (const ReaderId reader : std::exchange(held_, {})) {
    Trip* trip = find(reader);
    if (trip == nullptr || trip->stage() != kHeld) continue;
    if (trip->round_.control != control) {
      held_.push_back(reader);
      continue;
    }
    trip->round_.departures = transport_.departures(Address::of(control));
    send_to_control(*trip);
  }
}

void Relay::send_to_control(Trip& trip, NodeId failed) {
  const NodeId control = trip.round_.control;
  if (trip.stage() == kReading || (trip.saves() && trip.stage() != kSearching))
    chooser_.count_placed(control);
  trip.send(transport_, {is_own(control), wall_at(control), boots_marks_[control], failed}, clock_.now());
}

// This machine's clock may be ahead, which would make a late message look fresh. A date of 0 is always sent
// back.
Micros Relay::wall_at(NodeId coordinator) const {
  const auto told = wall_offsets_.find(coordinator);
  if (told != wall_offsets_.end()) return clock_.now() + told->second;
  return is_own(coordinator) ? clock_.wall() : 0;
}

void Relay::on_too_late(Trip& trip, const TooLate& late) {
  MOEHUB_PROBE("groups.dated_again");
  wall_offsets_[trip.round_.control] = late.wall - clock_.now();
  boots_marks_[trip.round_.control] = late.boots_mark;
  trip.count_time_queued(clock_.now());
  const bool needs_search = trip.search_overdue_by(clock_.now()) > 0;
  if (++trip.round_.times_late > kMostTimesLate ||
      ((needs_search || !trip.rests_on_a_claim()) && has_gone_round(trip)))
    return on_refused(trip, {.message = "the request keeps reaching its coordinator too late"});
  if (!needs_search) return send_to_control(trip);
  leave_control(trip);
  trip.begin_search(chooser_, clock_.now(), random_());
  send_or_strand(trip);
}

void Relay::on_searched(Trip& trip, const KeyedFound& answer) {
  leave_control(trip);
  trip.widen_search(chooser_, answer);
  const StreamId own_id = trip.id();
  const Trip::Finding finding = trip.on_searched(table(), answer);
  if (finding == Trip::Finding::kGroupsUnknown) return wait_for_census(trip);
  if (finding == Trip::Finding::kMustWait) return wait_for_rival(trip);
  if (finding == Trip::Finding::kNothingToJoin) return give_up(trip, {.why = Refusal::kNotFound});
  if (finding == Trip::Finding::kMayBeUnmarked)
    return give_up(trip, {.why = Refusal::kWrongModel, .message = kMayBeUnmarked});
  if (finding == Trip::Finding::kKeyReused) {
    MOEHUB_PROBE("groups.key_reused");
    return give_up(trip, {.why = Refusal::kKeyReused, .message = kKeyReused});
  }
  if (!trip.saves()) trip.withdraw_claim(transport_);
  send_or_strand(trip);
  if (trip.id() == own_id) return;
  MOEHUB_PROBE("groups.key_found_under_another_id");
  listener_.on_moved(trip.reader(), trip.id());
}

void Relay::wait_for_census(Trip& trip) {
  const Micros now = clock_.now();
  if (now - trip.round_.progress_at >= kHoldTime) return give_up(trip, {.message = kGroupsUnknown});
  next_searches_.emplace(now + kRestBetweenSearches, trip.reader());
}

void Relay::wait_for_rival(Trip& trip) {
  MOEHUB_PROBE("groups.key_has_rival");
  const Micros now = clock_.now();
  if (now - trip.round_.progress_at >= chooser_.table().stall_timeout) {
    return give_up(trip, {.message = "another attempt with this Idempotency-Key may be under way"});
  }
  trip.round_.met_rival_at = now;
  // At random, so that two who have kept each other out do not meet again.
  const Micros longest = kRestBetweenSearches + std::min(4 * (now - trip.search_.began_at), kHoldTime);
  next_searches_.emplace(now + static_cast<Micros>(random_() % longest), trip.reader());
}

// One member's copy is enough for a search, and that attempt may then be denied instead of chosen.
void Relay::search_without_attempt(Trip& trip) {
  MOEHUB_PROBE("groups.found_attempt_was_denied");
  const StreamId found_id = trip.id();
  trip.begin_search(chooser_, clock_.now(), random_());
  if (trip.id() != found_id) listener_.on_moved(trip.reader(), trip.id());
  wait_for_rival(trip);
}

void Relay::search_again(Micros now) {
  while (!next_searches_.empty() && next_searches_.begin()->first <= now) {
    Trip* trip = find(next_searches_.extract(next_searches_.begin()).mapped());
    if (trip == nullptr || trip->stage() != kSearching || trip->round_.control != 0) continue;
    trip->begin_search(chooser_, now, random_());
    send_or_strand(*trip);
  }
}

void Relay::on_cut_off(Trip& trip, const CutOff& cut_off) {
  if (!trip.has<Erase>()) return;
  if (!listener_.is_awaited(trip.reader())) {
    MOEHUB_PROBE("groups.erasure_given_up");
    leave_control(trip);
    return give_up(trip, {.message = "keep the connection open for the streams to be erased"});
  }
  std::get<Erase>(trip.order_).cut_off_wall = cut_off.wall;
  send_to_control(trip);
}

void Relay::leave_control(Trip& trip) {
  Trip::Round& round = trip.round_;
  if (const NodeId control = std::exchange(round.control, 0); !is_own(control))
    watch_.remove_reader(control, round.flow == Trip::Flow::kFlowing);
  round.flow = std::max(round.flow, Trip::Flow::kMoved);
}

ReaderId Relay::finish(Trip& trip) {
  leave_control(trip);
  trips_.erase(trip.reader());
  trip.leave(kEnded);
  return trip.reader();
}

void Relay::take_off(Trip& trip, bool with_grace) {
  if (const NodeId control = trip.round_.control; control != 0)
    transport_.send(Address::of(control), Detach{trip.wire_id(), with_grace});
  trip.withdraw_claim(transport_);
  leave_control(trip);
  trips_.erase(trip.reader());
}

void Relay::detach(Trip& trip, bool with_grace) {
  take_off(trip, with_grace);
  trip.leave(kOver);
}

void Relay::interrupt(Trip& trip) {
  take_off(trip, /*with_grace=*/true);
  trip.leave(kInterrupted);
}

Trip* Relay::find(ReaderId reader) const {
  const auto found = trips_.find(reader);
  return found == trips_.end() ? nullptr : found->second;
}

// The trip that awaits this answer, if any does.
Trip* Relay::find_asked(NodeId from, ReaderId wire_id) const {
  Trip* trip = find(Trip::reader_of(wire_id));
  return trip && trip->round_.control == from && trip->wire_id() == wire_id && trip->stage() != kHeld
             ? trip
             : nullptr;
}

// The same for an answer to its order itself.
Trip* Relay::find_sent(NodeId from, ReaderId wire_id) const {
  Trip* trip = find_asked(from, wire_id);
  return trip && trip->stage() != kSearching ? trip : nullptr;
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
  envelope.handle<Health>([&](const Health& health) {
    own_node_lags_ = health.lags;
    // A gateway's health is that of a coordinator, and its clients have nowhere else to go.
    cut_off_since_ = health.cut_off && !table().gateway ? std::min(cut_off_since_, now) : kNever;
    for (const auto& [reader, trip] : trips_) hand_over_if_lagging(*trip);
  });
  envelope.handle<KeyedFound>([&](const KeyedFound& found) {
    Trip* trip = find_asked(from, found.reader);
    if (trip && trip->stage() == kSearching) on_searched(*trip, found);
  });
  envelope.handle<TooLate>([&](const TooLate& late) {
    if (Trip* trip = find_sent(from, late.reader)) on_too_late(*trip, late);
  });
  envelope.handle<CutOff>([&](const CutOff& cut_off) {
    if (Trip* trip = find_sent(from, cut_off.reader)) on_cut_off(*trip, cut_off);
  });
  envelope.handle<Opened>([&](Opened& opened) {
    Trip* trip = find_sent(from, opened.reader);
    if (trip && trip->is_later_stream(opened.request)) {
      MOEHUB_PROBE("groups.reader_met_a_later_stream");
      take_off(*trip, /*with_grace=*/true);
      return give_up(*trip, {.why = Refusal::kNotFound, .message = "this stream has expired"});
    }
    if (!trip || trip->stage() == kReading) return;
    trip->on_opened(opened.request, now);
    trip->round_.may_pause = opened.request.precedence.flex;
    opened.reader = trip->reader();
    const Micros sent_after = std::max(as_of, trip->round_.sent_at);
    hand_over_if_lagging(*trip);
    listener_.on_opened(std::move(opened), sent_after);
  });
  envelope.handle<Ended>([&](Ended& ended) {
    Trip* trip = find_sent(from, ended.reader);
    if (!trip) return;
    ended.reader = finish(*trip);
    listener_.on_ended(ended, std::max(as_of, trip->round_.sent_at));
  });
  envelope.handle<EraseAnswer>([&](EraseAnswer& answer) {
    Trip* trip = find_sent(from, answer.reader);
    if (!trip) return;
    answer.reader = finish(*trip);
    listener_.on_erased(answer);
  });
  envelope.handle<Refused>([&](Refused& refused) {
    if (Trip* trip = find_asked(from, refused.reader)) on_refused(*trip, std::move(refused));
  });
}

void Relay::on_delivered(NodeId from, Micros now, Micros as_of) {
  Trip* trip = find_sent(from, delivered_.reader);
  if (!trip || !trip->on_delivered(delivered_)) return;
  Trip::Round& round = trip->round_;
  const bool flowed = round.flow == Trip::Flow::kFlowing;
  const bool flows = !is_own(from) && !delivered_.tokens.empty() && !round.may_pause;
  // Otherwise nothing would teach the watch that so long a gap is usual.
  if (flows && std::exchange(round.was_starved, false)) watch_.note_gap(from, now - round.progress_at);
  if (flows) watch_.on_tokens(from, flowed ? std::optional(now - round.progress_at) : std::nullopt, now);
  round.flow = flowed || flows ? Trip::Flow::kFlowing : Trip::Flow::kAwaited;
  round.progress_at = now;
  listener_.on_delivered(delivered_, std::max(as_of, round.sent_at));
}

void Relay::on_refused(Trip& trip, Refused refused) {
  Trip::Round& round = trip.round_;
  const bool at_home = is_own(round.control);
  leave_control(trip);
  if (refused.was_never_saved && trip.has_found_an_attempt()) return search_without_attempt(trip);
  round.left_a_copy |= refused.why == Refusal::kOutcomeUnknown;
  if (refused.why != Refusal::kUnavailable && refused.why != Refusal::kOverloaded) trip.leave_claim();
  round.may_fit |= !refused.never_fits;
  const bool failed = refused.why == Refusal::kUnavailable || refused.why == Refusal::kOutcomeUnknown;
  const bool overloaded = refused.why == Refusal::kOverloaded;
  if (overloaded) trip.count_time_queued(clock_.now());
  const bool is_flex = trip.has<Submit>() && trip.unopened()->request.precedence.flex;
  // Those that it had left before so long a wait may have room by now.
  if (overloaded && !is_flex && clock_.now() - round.sent_at >= kPromptRefusal &&
      !std::exchange(round.has_queued, true))
    round.tried = {round.tried.back()};
  const bool room_may_be_near = overloaded && chooser_.table().gateway &&
                                (!is_flex || clock_.now() - round.progress_at < kPromptRefusal) &&
                                !watch_.doubts(next_control(trip));
  round.slow_failures += failed && trip.rests_on_a_claim() && clock_.now() - round.sent_at >= kHoldTime;
  if ((failed || room_may_be_near) && !at_home && !has_gone_round(trip) && send_on(trip)) {
    MOEHUB_PROBE("groups.tried_next_coordinator");
    return;
  }
  if ((failed || overloaded) && move_to_another_group(trip)) return;
  if (failed && wait_for_another_look(trip)) return;
  give_up(trip, std::move(refused));
}

// A new search and another look both forget who was tried, so a request could go round for minutes.
bool Relay::has_gone_round(const Trip& trip) const {
  const Trip::Round& round = trip.round_;
  const GroupNews* group = chooser_.find(trip.group());
  if (group == nullptr || group->coordinators.empty() || trip.stage() != kSent || trip.ends_a_stream() ||
      is_own(round.control))
    return false;
  const auto coordinators = std::ssize(group->coordinators);
  const Micros since = std::max(round.progress_at, round.met_rival_at);
  // One wait in a queue may be as long as that, and outlast the first search.
  const Micros last_try_at = trip.rests_on_a_claim() ? trip.search_.began_at : round.sent_at;
  return round.slow_failures >= coordinators ||
         (last_try_at - since >= kSearchLife && clock_.now() - since >= coordinators * kLongestHoldUp);
}

bool Relay::has_had_its_wait(const Trip& trip) const {
  return trip.stage() != kReading && clock_.now() - trip.round_.progress_at >= kHoldTime;
}

// A gateway's client has nowhere else to go. end_stalls() bounds the wait of a reader that is open.
bool Relay::wait_for_another_look(Trip& trip) {
  const bool may_go_back = std::exchange(trip.round_.left_a_slow_one, false) && !has_gone_round(trip);
  if ((has_had_its_wait(trip) && !may_go_back) || !(table().gateway || awaits_census(trip))) return false;
  // Its lane can give it another id, but only while no copy may have been saved.
  if (trip.is_misplaced(chooser_) && !trip.may_be_saved() && !trip.round_.left_a_copy) return false;
  MOEHUB_PROBE("groups.waited_for_a_coordinator");
  waiting_.push_back(trip.reader());
  return true;
}

// No client knows the id yet. A request that the first group may have saved stays there, since nobody could
// erase that copy.
bool Relay::move_to_another_group(Trip& trip) {
  if (!trip.is_only_copy() || trip.round_.left.size() >= kMostMoves || chooser_.table().draining)
    return false;
  std::vector<GroupId> left = trip.round_.left;
  left.push_back(trip.id().group());
  const std::optional<GroupId> group = group_with_room(left, trip.unopened()->request.model_fingerprint);
  if (!group) return false;
  MOEHUB_PROBE("groups.moved_new_stream");
  trip.move_to(*group);
  send_or_strand(trip);
  listener_.on_moved(trip.reader(), trip.id());
  return true;
}

void Relay::give_up(Trip& trip, Refused refused) {
  trips_.erase(trip.reader());
  trip.withdraw_claim(transport_);
  trip.on_refused(refused);
  listener_.on_refused(refused);
}

void Relay::on_link_down(Address peer) {
  if (watch_.knows(peer.node())) leave(peer.node(), Trouble::kGone);
}

// The one that is left to try may be dead, and a request that has had its wait could not come back.
bool Relay::has_a_way_on(const Trip& trip) const {
  const NodeId heir = next_control(trip);
  return heir != 0 && !(has_had_its_wait(trip) && watch_.doubts(heir));
}

void Relay::leave(NodeId coordinator, Trouble trouble) {
  watch_.doubt(coordinator);
  const std::optional<uint64_t> departures = transport_.departures(Address::of(coordinator));
  bool any_unsent = false;
  for (const auto& [reader, trip] : trips_) {
    Trip::Round& round = trip->round_;
    if (round.control != coordinator || (trouble != Trouble::kGone && !has_a_way_on(*trip))) continue;
    if (trouble == Trouble::kGone) MOEHUB_PROBE("groups.coordinator_lost");
    if (trouble == Trouble::kSilent) MOEHUB_PROBE("groups.coordinator_silent");
    if (trouble == Trouble::kStarved) MOEHUB_PROBE("groups.coordinator_starved");
    if (trouble == Trouble::kNotServing) MOEHUB_PROBE("groups.coordinator_not_serving");
    if (trouble == Trouble::kLagging) MOEHUB_PROBE("groups.coordinator_lagging");
    round.was_starved = trouble == Trouble::kStarved && round.flow == Trip::Flow::kFlowing;
    round.left_a_slow_one |=
        (trouble == Trouble::kSilent || trouble == Trouble::kStarved) && !has_had_its_wait(*trip);
    // Also after a broken link: news of that can come after the reader was sent on a new one.
    transport_.send(Address::of(coordinator), Detach{trip->wire_id()});
    leave_control(*trip);
    const bool unsent =
        trouble == Trouble::kGone && trip->is_only_copy() && departures && round.departures == departures;
    any_unsent |= unsent;
    round.left_a_copy |= trip->stage() != kSearching && trip->stage() != kHeld && !unsent;
    send_or_strand(*trip, coordinator);
  }
  // Those must stay unsent.
  if (any_unsent) transport_.hang_up(Address::of(coordinator));
}

// Their tokens then cross this node's slow links once, and not at every step.
void Relay::hand_over_if_lagging(Trip& trip) {
  const NodeId control = trip.round_.control;
  if (!own_node_lags_ || !is_own(control) || trip.stage() != kReading) return;
  const NodeId heir = next_control(trip);
  if (heir == 0 || watch_.doubts(heir)) return;
  MOEHUB_PROBE("groups.handed_to_a_quicker_peer");
  transport_.send(Address::of(control), Detach{trip.wire_id()});
  leave_control(trip);
  send_or_strand(trip, control);
}

Micros Relay::poll() {
  if (watch_.next_look() == kNever && stranded_.empty() && waiting_.empty() && next_searches_.empty())
    return kNever;
  const Micros now = clock_.now();
  search_again(now);
  if (now >= watch_.next_look()) {
    for (const auto& [node, trouble] : watch_.look()) leave(node, trouble);
  }
  if (now >= next_look_) {
    next_look_ = now + kLookInterval;
    end_stalls(now);
    for (const ReaderId reader : std::exchange(waiting_, {})) {
      Trip* trip = find(reader);
      if (trip == nullptr || trip->round_.control != 0) continue;
      trip->round_.tried.clear();
      // Its whole group may have restarted, and lost its claim. Or it waits for a new group, which a gateway
      // can know from its file before any coordinator has said that it has no keys.
      const bool waits_in_vain =
          trip->stage() == kSearching &&
          std::ranges::count(chooser_.groups_to_search(trip->id(), trip->unopened()->key.epoch),
                             trip->group()) == 0;
      if (trip->rests_on_a_claim() || waits_in_vain) trip->begin_search(chooser_, now, random_());
      send_or_strand(*trip);
    }
  }
  settle_stranded();
  const Micros next_search = next_searches_.empty() ? kNever : next_searches_.begin()->first;
  return stranded_.empty() ? std::min({watch_.next_look(), next_look_, next_search}) : now;
}

void Relay::settle_stranded() {
  for (const ReaderId reader : std::exchange(stranded_, {})) {
    Trip* trip = find(reader);
    if (trip == nullptr || trip->round_.control != 0) continue;
    if (move_to_another_group(*trip) || wait_for_another_look(*trip)) continue;
    // Links that broke together count as tried, though all may be back.
    if (trip->stage() == kReading && trip->round_.flow != Trip::Flow::kWentRound) {
      trip->round_.flow = Trip::Flow::kWentRound;
      waiting_.push_back(reader);
      continue;
    }
    MOEHUB_PROBE("groups.unreachable");
    give_up(*trip, {.message = why_out_of_reach(*trip)});
  }
}

// Each coordinator times a stall from when the reader came to it, so after a change only this lane knows.
void Relay::end_stalls(Micros now) {
  // The client of a node that is cut off should go to another, and not wait while this tries each
  // coordinator.
  const bool is_cut_off = cut_off_since_ <= now - kHoldTime;
  const Micros limit =
      is_cut_off ? std::min(kHoldTime, chooser_.table().stall_timeout) : chooser_.table().stall_timeout;
  std::vector<ReaderId> stalled;
  for (const auto& [reader, trip] : trips_) {
    const Trip::Round& round = trip->round_;
    if (trip->stage() == kReading && round.flow >= Trip::Flow::kMoved && now - round.progress_at >= limit)
      stalled.push_back(reader);
  }
  for (const ReaderId reader : stalled) {
    Trip* trip = find(reader);
    if (trip == nullptr) continue;
    MOEHUB_PROBE("groups.stalled");
    take_off(*trip, /*with_grace=*/true);
    if (is_cut_off) {
      give_up(*trip, {.message = "this coordinator is cut off from the others"});
      continue;
    }
    give_up(*trip, {.why = Refusal::kStalled,
                    .message = fmt::format("the stream has made no progress for {:g} s",
                                           static_cast<double>(limit) / kSecond)});
  }
}

}  // namespace moehub
