// Users who erase their streams, and the rule that those stay erased.

#include "base/probe.h"
#include "sim/clients.h"
#include "sim/faults.h"
#include "streams/store/disk_format.h"

namespace moehub {
namespace {

constexpr Micros kSpreadLimit = 30 * kSecond;

}  // namespace

// However late an order arrives, it spares the streams that begin after its cut-off was given.
void Clients::give_to_leaving_owner(User& user) {
  user.owner = kLeavingOwner;
  user.may_be_erased = true;
  user.large = false;
}

void Clients::plan_erasure(User& user, Micros delay) {
  const bool all = dice_.one_in(3) && !user.large;
  if (all) give_to_leaving_owner(user);
  user.may_be_erased = true;
  cluster_.network.after(delay, [this, &user, all] { send_erase(user, all, 4); });
  for (uint32_t reads = dice_.between(0, 4); reads > 0; --reads) {
    later(delay + dice_.duration(kMillisecond, 10 * kSecond),
          {.user = &user, .verb = Verb::kResume, .tries_left = 3});
  }
}

void Clients::send_erase(User& user, bool all, uint32_t tries_left) {
  if (history_.audited || tries_left == 0 || user.erased_at != kNever) return;
  cluster_.network.after(dice_.duration(10 * kMillisecond, 4 * kSecond),
                         [=, this, &user] { send_erase(user, all, tries_left - 1); });
  const SimNode& coordinator = *dice_.pick(cluster_.coordinators);
  std::vector<User*>& owed = erasing_[++last_reader_];
  for (auto& [id, other] : users_) {
    if (all ? other.owner != user.owner : id != user.id) continue;
    history_.erasures.emplace(id, cluster_.network.now());
    ++other.erasures_ordered;
    if (other.acknowledged) owed.push_back(&other);
  }
  cluster_.note("reader {}: erase {} at {}", last_reader_, all ? "all" : user.id.to_string(),
                coordinator.name);
  if (SimApiLane* api = all || !dice_.one_in(cluster_.scenario.api_call_one_in)
                            ? nullptr
                            : api_lane_near(coordinator, true))
    return api->call(
        {.route = ApiCall::Route::kDelete, .readers = {last_reader_}, .owner = user.owner, .id = user.id});
  cluster_.network.lane(fronts_.begin()->first)
      .send(Address::of(coordinator.id), Erase{last_reader_, user.id, user.owner, all});
}

// As a gateway does when it gives up on a coordinator, this may leave a second copy of the order behind.
void Clients::on_cut_off(const CutOff& cut_off) {
  cut_off_given_ = true;
  for (const auto& [id, user] : users_) {
    if (user.owner == kLeavingOwner) history_.erasures.emplace(id, cluster_.network.now());
  }
  const auto send = [this, cut_off] {
    cluster_.network.lane(fronts_.begin()->first)
        .send(Address::of(dice_.pick(cluster_.coordinators)->id),
              Erase{cut_off.reader, {}, kLeavingOwner, true, cut_off.wall});
  };
  if (!dice_.one_in(4)) send();
  if (dice_.one_in(4)) return;
  const Micros delay =
      dice_.one_in(3) ? dice_.duration(10 * kMillisecond, kSecond) : dice_.duration(kSecond, 15 * kSecond);
  cluster_.network.after(dice_.duration(1, delay), [this] {
    if (!history_.audited) add_user(/*of_leaving_owner=*/true);
  });
  cluster_.network.after(delay, send);
}

void Clients::on_erased(ReaderId reader) {
  const auto owed = erasing_.extract(reader);
  if (!owed) return;
  cluster_.note("reader {}: erased", reader);
  for (User* user : owed.mapped()) {
    MOEHUB_PROBE("sim.stream_erased");
    user->erased_at = std::min(user->erased_at, cluster_.network.now());
  }
  maybe_drill(3);
}

// A rollback that no peer within reach can notice may hide an earlier erasure, as it may a cancel.
bool Clients::must_be_erased(const User& user) const {
  return user.erased_at != kNever && !has_hidden_erasure(user);
}

void Clients::demand_erased_bytes_gone() {
  const auto holder = [this]() -> const SimNode* {
    for (const SimNode* node : cluster_.coordinators) {
      for (const auto& [id, user] : users_) {
        if (user.erased_at == kNever) continue;
        for (const KeyKind kind : {KeyKind::kUnfinished, KeyKind::kFinished, KeyKind::kOrigin}) {
          if (node->process && node->disk.contents.contains(key_of(kind, id))) return node;
        }
      }
    }
    return nullptr;
  };
  if (!std::ranges::all_of(cluster_.coordinators, [](const SimNode* node) { return !!node->process; }))
    return;
  if (!cluster_.network.run_until([&] { return holder() == nullptr; }, kSpreadLimit))
    cluster_.violation(fmt::format("erased: {} still stores an erased stream", holder()->name));
}

}  // namespace moehub
