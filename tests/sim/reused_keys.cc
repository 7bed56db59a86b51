// A key is used again once nothing should be left of its first stream, just as a coordinator that has missed
// the meantime returns. The second stream is held to every rule, as if there had been no first.

#include "base/probe.h"
#include "sim/clients.h"

namespace moehub {
namespace {

// A coordinator that is cut off has given up a cancel or an erasure by then.
constexpr Micros kTimeToGiveUp = 4 * kSecond;
// With a short deadline and retention, the erasure of a keyed stream has lapsed after this.
constexpr Micros kLongestErasure = 120 * kSecond;

// The node stops at any step of a DELETE whose client then leaves.
void stop_in_a_delete(SimCluster& cluster, SimNode& node, SimApiLane& api, ApiCall call) {
  MOEHUB_PROBE("sim.stopped_in_a_delete");
  Dice& dice = cluster.dice;
  call.follow_ups = dice.pick({FollowUps::kRefuse, FollowUps::kErase, FollowUps::kKeep});
  api.call(call);
  const Micros step = 2 * (cluster.scenario.delay.least + cluster.scenario.disk_latency);
  cluster.network.run_for(1 + step * dice.between(0, 800) / 100);
  dice.one_in(2) ? cluster.pause(node) : cluster.suspend(node);
  api.hang_up(call.readers.front());
}

}  // namespace

void Clients::use_a_key_twice() {
  MOEHUB_PROBE("sim.key_used_twice");
  SimNetwork& network = cluster_.network;
  history_.audited = false;
  SimNode& away = *dice_.pick(cluster_.coordinators);
  User& user = make_user();
  user.idempotent = true;
  user.dated = dice_.one_in(2);
  User unused = user;
  live_first_life(user, away);

  if (!away.paused) {
    const uint32_t absence = dice_.between(0, 3);
    if (absence == 0) cluster_.crash(away);
    if (absence == 1) cluster_.pause(away);
    if (absence >= 2) cluster_.suspend(away);
  }
  network.run_for(kLongestErasure);
  check();
  forget(user.id);
  // The one that is away may have stopped in the middle of a step, and finishes it when it wakes.
  if (user.miscomputed) unused.misled_drivers = user.drivers;
  user = unused;

  const Micros span = cluster_.scenario.answer_time();
  const Micros returns_in = dice_.duration(span / 20, span);
  connect({.user = &user, .tries_left = 6});
  network.run_for(returns_in);
  network.heal();
  cluster_.resume(away);
  cluster_.start(away);
  network.run_for(dice_.duration(1, dice_.pick({kMillisecond, 3 * kSecond})));
  if (dice_.one_in(2)) {
    user.may_be_erased = true;
    send_erase(user, false, 4);
  } else if (dice_.one_in(3)) {
    connect({.user = &user, .verb = Verb::kCancel, .tries_left = 2, .coordinator = &away});
  }
  for (uint32_t reads = 0; reads < 4; ++reads)
    later(dice_.duration(span / 4, span + 4 * kSecond), {.user = &user, .verb = Verb::kResume});
  network.run_for(dice_.duration(kSecond, 5 * kSecond));
  network.set_wall_error(away.id, 0);
  network.run_for(span);
}

// It is erased, or has a cancel that only `away` saves. That one is cut off afterwards, unless it has
// stopped in the middle of a DELETE.
void Clients::live_first_life(User& user, SimNode& away) {
  SimNetwork& network = cluster_.network;
  connect({.user = &user, .tries_left = 2});
  network.run_until([&] { return user.acknowledged; }, kSecond);
  if (SimApiLane* api = api_lane_near(away, false); api != nullptr && dice_.one_in(2)) {
    user.may_be_erased = true;
    ++user.erasures_ordered;
    history_.erasures.emplace(user.id, network.now());
    stop_in_a_delete(
        cluster_, away, *api,
        {.route = ApiCall::Route::kDelete, .readers = {++last_reader_}, .owner = user.owner, .id = user.id});
    // Its peers finish what it has begun.
    return network.run_for(3 * kTimeToGiveUp);
  }
  const bool erased = dice_.one_in(2);
  if (erased) {
    user.may_be_erased = true;
    send_erase(user, false, 1);
    network.run_for(dice_.duration(kMillisecond, kSecond));
  }
  cluster_.note("isolate {}", away.name);
  network.isolate(away.id);
  if (!erased) connect({.user = &user, .verb = Verb::kCancel, .coordinator = &away});
  network.run_for(kTimeToGiveUp);
}

// Each of the two streams is held to every rule by itself.
void Clients::begin_second_life(User& user) {
  std::vector<ReaderId> readers;
  for (const auto& [reader, connection] : connections_) {
    if (connection.task.user == &user) readers.push_back(reader);
  }
  for (const ReaderId reader : readers) hang_up(reader, Outcome::kLeft);
  const auto is_its = [&](const Exchange& exchange) { return exchange.stream == user.id; };
  History first{.erasures = history_.erasures};
  std::ranges::copy_if(history_.exchanges, std::back_inserter(first.exchanges), is_its);
  report_violations(first);
  std::erase_if(history_.exchanges, is_its);
  told_.erase(user.id);
  end_first_life(user);
  user.acknowledged = user.denied = false;
  user.shown.reset();
  user.cached_tokens.reset();
  user.key_taken_until = 0;
}

void Clients::forget(const StreamId& id) {
  std::erase_if(history_.exchanges, [&](const Exchange& exchange) { return exchange.stream == id; });
  history_.erasures.erase(id);
  told_.erase(id);
  for (auto& [reader, owed] : erasing_) std::erase(owed, &users_.at(id));
}

}  // namespace moehub
