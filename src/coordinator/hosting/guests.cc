#include "coordinator/hosting/guests.h"

#include <vector>

#include "base/probe.h"

namespace moehub {
namespace {

// Its guests stop by themselves kRunAhead tokens on, so this only bounds how long they hold their room.
constexpr Micros kKeeperSilence = 2 * kSecond;
constexpr Micros kSweepInterval = 250 * kMillisecond;

// For a caller that will erase some of them.
template <typename Map>
std::vector<typename Map::key_type> keys_where(const Map& map, const auto& holds) {
  std::vector<typename Map::key_type> keys;
  for (const auto& [key, value] : map) {
    if (holds(value)) keys.push_back(key);
  }
  return keys;
}

}  // namespace

void Guests::set_open(bool open) {
  is_open_ = open;
  while (!open && !keepers_.empty()) end_session(keepers_.begin()->first);
}

void Guests::on_visit(NodeId from, const VisitMessage& visit) {
  if (visit.sequence == 0 && is_open_) {
    end_session(from);
    keepers_.emplace(from, Keeper{{VisitSession::End::kHost, from, visit.session, clock_, transport_}});
  }
  const auto keeper = keepers_.find(from);
  if (keeper == keepers_.end() || keeper->second.session.number() != visit.session)
    return transport_.send(Address::of(from), SessionOver{visit.session});
  const std::optional<Envelope> order = keeper->second.session.unwrap(visit);
  order ? on_order(from, *order) : end_session(from);
}

void Guests::on_order(NodeId from, const Envelope& order) {
  // The keeper's news may be from before this group was given another model.
  const auto has_model = [this](const auto& it) {
    return it.model_fingerprint == options_.model_fingerprint;
  };
  order.handle<FindRoom>([&](FindRoom& it) { has_model(it) ? find_room(from, it) : end_session(from); });
  order.handle<StartStream>([&](StartStream& it) { has_model(it) ? start(from, it) : end_session(from); });
  order.handle<GiveUpRoom>([&](const GiveUpRoom& it) { give_up_room(from, it.id); });
  order.handle<StopStream>([&](const StopStream& it) {
    if (is_kept_by(from, it.id)) send_away(it.id);
  });
  order.handle<TokensSaved>([&](const TokensSaved& saved) {
    for (const SavedCount& it : saved.streams) {
      if (is_kept_by(from, it.id)) hubs_.note_saved(it);
    }
  });
}

void Guests::find_room(NodeId from, FindRoom& order) {
  if (!closure_.is_open() && !guests_.contains(order.id))
    return keepers_.at(from).session.tell(GuestDeclined{order.id, /*is_closed=*/true});
  const auto [entry, is_new] = guests_.try_emplace(order.id);
  Guest& guest = entry->second;
  if (guest.driver != 0) return keepers_.at(from).session.tell(RoomFound{order.id});
  guest.askers.insert(from);
  guest.leaves_at = kNever;
  if (!is_new) return guest.queued_as ? void() : hubs_.tell(order);
  const ReaderKey key{Address::of(from), ++last_ticket_};
  guest.queued_as = key;
  guest.came_at = clock_.now();
  guest.waited_before = std::clamp<Micros>(order.waited, 0, options_.settings.stall_timeout);
  guest.slot = {
      order.owner, {order.flex, order.priority}, static_cast<uint32_t>(order.generation.prompt.size())};
  admissions_.of(guest.slot.precedence)
      .enqueue(order.owner, {key, clock_.now(), order.priority, guest.slot.prompt_positions});
  queued_[key] = std::move(order);
}

void Guests::admit(ReaderKey key) {
  const auto entry = queued_.extract(key);
  Guest& guest = guests_.at(entry.mapped().id);
  guest.queued_as.reset();
  guest.slot.hold(admissions_, true);
  hubs_.tell(entry.mapped());
}

void Guests::decline(ReaderKey key) {
  MOEHUB_PROBE("guests.declined");
  const StreamId id = queued_.at(key).id;
  const GuestDeclined answer{.id = id, .is_stalled = is_stalled_flex(guests_.at(id))};
  for (const NodeId asker : guests_.at(id).askers) keepers_.at(asker).session.tell(answer);
  forget(id);
}

void Guests::give_up_room(NodeId from, const StreamId& id) {
  Guest* guest = find(id);
  if (guest != nullptr && guest->askers.erase(from) > 0 && guest->askers.empty()) send_away(id);
}

bool Guests::is_stalled_flex(const Guest& guest) const {
  const Micros now = clock_.now();
  const Micros waited = guest.waited_before + now - guest.came_at;
  return guest.slot.precedence.flex && !guest.askers.empty() && guest.leaves_at == kNever &&
         std::min(waited, admissions_.idle_for(now)) >= options_.settings.stall_timeout;
}

// Their keepers cannot tell that this group's line does not move.
void Guests::decline_flex_if_stalled() {
  // The group may only have had nothing to do, so each has some time to be given room.
  const auto waits_in_vain = [this](const Guest& guest) {
    return clock_.now() - guest.came_at >= options_.settings.queue_timeout / 4 && is_stalled_flex(guest);
  };
  for (const StreamId& id : keys_where(guests_, waits_in_vain)) {
    for (const NodeId asker : guests_.at(id).askers)
      keepers_.at(asker).session.tell(GuestDeclined{.id = id, .is_stalled = true});
    send_away(id);
  }
}

void Guests::start(NodeId from, const StartStream& order) {
  Guest& guest = guests_[order.id];
  if (order.driver < guest.driver) return keepers_.at(from).session.tell(Superseded{order.id, guest.driver});
  if (guest.keeper != from && guest.keeper != 0) {
    MOEHUB_PROBE("guests.changed_keeper");
    tell_keeper(order.id, Superseded{order.id, order.driver});
  }
  for (const NodeId asker : guest.askers) keepers_.at(asker).session.tell(RoomFound{order.id});
  leave_queue(guest);
  guest.slot.hold(admissions_, false);
  const auto prompt = static_cast<uint32_t>(order.fresh ? order.generation.prompt.size() : 0);
  guest = {
      .slot = {order.owner, order.precedence, prompt - std::min(prompt, order.cached_tokens.value_or(0))},
      .driver = order.driver,
      .keeper = from};
  guest.slot.hold(admissions_, true);
  hubs_.tell(order);
}

bool Guests::on_token(const TokenMade& made) {
  Guest* guest = find(made.id);
  if (guest == nullptr || guest->driver != made.driver) return false;
  const bool frees_room = guest->slot.prompt_positions > 0 || made.finish != Finish::kNone;
  guest->slot.end_prompt(admissions_);
  if (guest->keeper != 0) keepers_.at(guest->keeper).untold.tokens.push_back(made);
  if (made.finish != Finish::kNone) forget(made.id);
  return frees_room;
}

void Guests::on_hub_message(const Envelope& envelope) {
  if (guests_.empty()) return;
  envelope.handle<RoomFound>([&](const RoomFound& found) { on_room_found(found); });
  envelope.handle<RowsComputed>([&](const RowsComputed& rows) { tell_keeper(rows.id, rows); });
  envelope.handle<Superseded>([&](const Superseded& superseded) { tell_keeper(superseded.id, superseded); });
}

void Guests::on_in_line(const StreamsInLine& line) {
  for (const StreamId& id : line.ids)
    tell_keeper(id, StreamsInLine{.ids = {id}, .lack_room = line.lack_room, .is_stuck = line.is_stuck});
}

void Guests::on_room_found(const RoomFound& found) {
  Guest* guest = find(found.id);
  if (guest == nullptr || guest->askers.empty() || guest->queued_as) return;
  for (const NodeId asker : guest->askers) keepers_.at(asker).session.tell(found);
  guest->leaves_at = clock_.now() + kRoomLife;
}

Guests::Guest* Guests::find(const StreamId& id) {
  const auto found = guests_.find(id);
  return found == guests_.end() ? nullptr : &found->second;
}

template <typename Message>
void Guests::tell_keeper(const StreamId& id, const Message& message) {
  if (const Guest* guest = find(id); guest != nullptr && guest->keeper != 0)
    keepers_.at(guest->keeper).session.tell(message);
}

void Guests::leave_queue(Guest& guest) {
  if (const std::optional<ReaderKey> key = std::exchange(guest.queued_as, std::nullopt)) {
    admissions_.of(guest.slot.precedence).withdraw(guest.slot.owner, *key);
    queued_.erase(*key);
  }
}

void Guests::send_away(const StreamId& id) {
  guests_.at(id).driver != 0 ? hubs_.tell(StopStream{id}) : hubs_.tell(GiveUpRoom{id});
  forget(id);
}

void Guests::forget(const StreamId& id) {
  const auto entry = guests_.extract(id);
  leave_queue(entry.mapped());
  entry.mapped().slot.hold(admissions_, false);
}

void Guests::end_session(NodeId keeper) {
  const auto entry = keepers_.extract(keeper);
  if (!entry) return;
  transport_.send(Address::of(keeper), SessionOver{entry.mapped().session.number()});
  for (const StreamId& id : keys_where(guests_, [&](const Guest& it) { return it.askers.contains(keeper); }))
    give_up_room(keeper, id);
  for (auto& [id, guest] : guests_) {
    if (guest.keeper != keeper) continue;
    guest.keeper = 0;
    guest.leaves_at = clock_.now() + kHandoverTime;
  }
}

Micros Guests::poll() {
  if (keepers_.empty() && guests_.empty()) return kNever;
  if (const Micros now = clock_.now(); now >= next_sweep_) {
    next_sweep_ = now + kSweepInterval;
    const auto is_silent = [](const Keeper& it) { return it.session.silence() > kKeeperSilence; };
    for (const NodeId keeper : keys_where(keepers_, is_silent)) end_session(keeper);
    for (const StreamId& id : keys_where(guests_, [now](const Guest& it) { return it.leaves_at <= now; }))
      send_away(id);
    decline_flex_if_stalled();
  }
  Micros next = next_sweep_;
  for (auto& [node, keeper] : keepers_) {
    if (!keeper.untold.tokens.empty()) keeper.session.tell(keeper.untold);
    keeper.untold.tokens.clear();
    next = std::min(next, keeper.session.show_life());
  }
  return next;
}

}  // namespace moehub
