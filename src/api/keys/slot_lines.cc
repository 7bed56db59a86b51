#include "api/keys/slot_lines.h"

#include <fmt/core.h>

#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kLookPeriod = 100 * kMillisecond;
// For a connection's first knock and its answer.
constexpr Micros kDoubtTime = kSecond;

auto revocation() { return refuse(401, "invalid_api_key", "the API key has been revoked"); }

}  // namespace

// Each asks once as it comes, since a stream that counts already needs no slot.
void SlotLines::take(const Reading& reading, Precedence precedence, std::vector<StreamId> streams,
                     uint32_t prompts, KeyLimits::Then then, FindStreams find) {
  const Place place{
      reading.caller->owner(), {precedence.flex, precedence.priority, clock_.wall()}, ++last_number_};
  ask(place, waiters_[place] = {reading.exchange, reading.caller, reading.key, std::move(streams), prompts,
                                std::move(then), clock_.now(), std::move(find)});
}

void SlotLines::ask(const Place& place, Waiter& waiter) {
  waiter.is_asking = true;
  waiter.has_new_streams = false;
  const uint64_t want =
      limits_.take(waiter.caller, waiter.key, waiter.streams, waiter.prompts,
                   std::bind_front(&SlotLines::on_answer, this, place), std::get<SlotTurn>(place),
                   /*waits=*/waiter.place != nullptr);
  if (want != 0) waiter.want = want;  // or else the waiter is gone
}

void SlotLines::on_answer(const Place& place, ApiResult<std::vector<KeyLimits::Slot>> slots) {
  const auto found = waiters_.find(place);
  if (found == waiters_.end()) return;
  const OwnerId owner = std::get<0>(place);
  Waiter& waiter = found->second;
  waiter.is_asking = false;
  if (waiter.place && slots) {
    note_if_leaving(place);
    if (!may_ask(waiter)) {
      limits_.give_back(waiter.caller, waiter.key, waiter.prompts);
      return let_first_ask(owner);
    }
  }
  if (waiter.place && waiter.caller->revoked()) slots = revocation();
  const auto lacks_slots = [&] { return !slots && slots.error().code == KeyLimits::kTooManyStreams; };
  // The limit may have been lowered since it came, and it would then keep all behind it waiting.
  if (const uint32_t limit = lacks_slots() ? waiter.caller->holder().max_streams : 0;
      limit > 0 && waiter.streams.size() > limit) {
    slots = refuse(
        400, "invalid_value",
        fmt::format("the request makes {} choices in all, but this key may now have {} streams open at once",
                    waiter.streams.size(), limit));
  }
  const bool is_full = lacks_slots();
  if (is_full && !waiter.place) waiter.place = front_.slot_places.take(owner);
  if (is_full && waiter.place) {
    MOEHUB_PROBE("api.waited_for_a_slot");
    waiter.refusal = slots.error();
    waiter.exchange->watch_input(std::bind_front(&SlotLines::note_if_leaving, this, place));
    note_if_leaving(place);
    if (const FindStreams find = std::exchange(waiter.find, {}))
      find(std::bind_front(&SlotLines::on_found, this, place));
    if (waiter.has_new_streams && may_ask(waiter)) ask(place, waiter);
  } else {
    const Waiter done = std::move(waiters_.extract(found).mapped());
    if (is_full) log_refused_key(done.caller->holder().name, slots.error().code);
    if (!done.place || !done.exchange->closed()) done.then(std::move(slots));
  }
  let_first_ask(owner);
}

void SlotLines::on_found(const Place& place, std::vector<StreamId> streams) {
  const auto found = waiters_.find(place);
  if (found == waiters_.end() || found->second.streams == streams) return;
  Waiter& waiter = found->second;
  waiter.streams = std::move(streams);
  waiter.has_new_streams = true;
  if (!waiter.is_asking && may_ask(waiter)) ask(place, waiter);
}

// A client that has hung up looks at first like one that has closed only its sending half. Others may go
// ahead until that is known, since a grant would count against the rate and begin a stream for nobody.
void SlotLines::note_if_leaving(const Place& place) {
  const auto found = waiters_.find(place);
  if (found == waiters_.end() || found->second.doubted_until != 0 || !found->second.exchange->may_have_left())
    return;
  found->second.doubted_until = clock_.now() + kDoubtTime;
  next_look_ = 0;
}

bool SlotLines::may_ask(const Waiter& waiter) const {
  return !waiter.exchange->closed() && clock_.now() >= waiter.doubted_until;
}

void SlotLines::let_first_ask(OwnerId owner) {
  for (auto next = waiters_.lower_bound({owner, {}, 0});
       next != waiters_.end() && std::get<0>(next->first) == owner; ++next) {
    if (next->second.is_asking) return;
    if (may_ask(next->second)) return ask(next->first, next->second);
  }
}

bool SlotLines::has_waited_enough(const Place& place, const Waiter& waiter) const {
  const HttpLimits& limits = front_.options.listen.limits;
  const Micros now = clock_.now();
  const Micros moved_at =
      std::max({waiter.came_at, waiter.doubted_until, limits_.line_moved_at(std::get<0>(place))});
  return now - waiter.came_at >= limits.deadline ||
         (!std::get<SlotTurn>(place).flex && now - moved_at >= limits.queue_timeout);
}

void SlotLines::refuse_all(const ApiError& error) {
  for (auto& [place, waiter] : std::exchange(waiters_, {})) waiter.then(tl::unexpected(error));
}

// Refuses it if it may wait no longer. Also true if its client has gone.
bool SlotLines::ends_wait(const Place& place, const Waiter& waiter) const {
  if (waiter.caller->revoked()) {
    waiter.then(revocation());
    return true;
  }
  if (!has_waited_enough(place, waiter)) return waiter.exchange->closed();
  log_refused_key(waiter.caller->holder().name, waiter.refusal.code);
  waiter.then(tl::unexpected(waiter.refusal));
  return true;
}

Micros SlotLines::poll() {
  if (waiters_.empty()) return kNever;
  if (clock_.now() < next_look_) return next_look_;
  std::set<OwnerId> owners;
  for (auto at = waiters_.begin(); at != waiters_.end();) {
    auto& [place, waiter] = *at;
    owners.insert(std::get<0>(place));
    const bool leaves = waiter.place && ends_wait(place, waiter);
    if ((leaves || (waiter.place && !may_ask(waiter))) && std::exchange(waiter.is_asking, false))
      limits_.withdraw(std::get<0>(place), waiter.want);
    at = leaves ? waiters_.erase(at) : std::next(at);
  }
  for (const OwnerId owner : owners) let_first_ask(owner);
  return next_look_ = clock_.now() + kLookPeriod;
}

}  // namespace moehub
