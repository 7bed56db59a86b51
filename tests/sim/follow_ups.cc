// Conversations whose turns copy from each other, and the rules for a DELETE of one of those turns.

#include "base/probe.h"
#include "sim/clients.h"

namespace moehub {

// A client makes a follow-up only from a turn that it has read.
void Clients::maybe_follow_up(User& parent) {
  if (parent.follow_ups_left == 0 || history_.audited) return;
  --parent.follow_ups_left;
  const Micros span = cluster_.scenario.answer_time();
  cluster_.network.after(dice_.duration(1, span / 2), [this, &parent] {
    if (history_.audited) return;
    MOEHUB_PROBE("sim.follow_up_asked_for");
    User& user = make_user();
    user.owner = parent.owner;
    user.idempotent = user.dated = dice_.one_in(2);
    user.sources = parent.sources;
    user.sources.insert(user.sources.begin(), parent.id);
    cluster_.note("{} follows {}", user.id.to_string(), parent.id.to_string());
    for (const StreamId& source : user.sources) {
      user.erasures_ordered += users_.at(source).follow_ups_may_go;
      user.erased_at = std::min(user.erased_at, users_.at(source).follow_ups_erased_at);
    }
    if (user.erasures_ordered > 0) history_.erasures.emplace(user.id, cluster_.network.now());
    join_conversation(user);
    connect({.user = &user, .tries_left = dice_.between(0, 3)});
  });
}

void Clients::join_conversation(User& user) {
  const Micros span = cluster_.scenario.answer_time();
  user.may_be_erased = true;
  user.follow_ups_left = user.sources.size() < 3 ? dice_.between(user.sources.empty() ? 1 : 0, 2) : 0;
  while (dice_.one_in(2)) {
    const Micros delay = dice_.duration(span / 10, dice_.pick({span, span + 5 * kSecond}));
    cluster_.network.after(delay, [this, &user] { send_delete(user); });
  }
  while (!dice_.one_in(3))
    later(dice_.duration(span / 10, span + 10 * kSecond), {.user = &user, .verb = Verb::kResume});
}

std::vector<Clients::User*> Clients::follow_ups_of(const User& user) {
  std::vector<User*> found;
  for (auto& [id, other] : users_) {
    if (std::ranges::count(other.sources, user.id) > 0) found.push_back(&other);
  }
  return found;
}

void Clients::send_delete(User& user) {
  SimApiLane* api = api_lane_near(*dice_.pick(cluster_.coordinators), true);
  if (api == nullptr || history_.audited) return;
  const FollowUps choice =
      dice_.pick({FollowUps::kRefuse, FollowUps::kRefuse, FollowUps::kErase, FollowUps::kKeep});
  Deleting& deleting = deleting_[++last_reader_] = {&user, choice};
  if (user.acknowledged) erasing_[last_reader_].push_back(&user);
  history_.erasures.emplace(user.id, cluster_.network.now());
  ++user.erasures_ordered;
  user.follow_ups_may_go |= choice == FollowUps::kErase;
  for (User* follow_up : follow_ups_of(user)) {
    // Any other must stay once it is acknowledged, however late that is.
    if (choice == FollowUps::kErase) {
      history_.erasures.emplace(follow_up->id, cluster_.network.now());
      ++follow_up->erasures_ordered;
    }
    if (must_be_erased(*follow_up)) deleting.gone_before.insert(follow_up->id);
  }
  cluster_.note("reader {}: delete {}, with choice {} for its follow-ups", last_reader_, user.id.to_string(),
                static_cast<int>(choice));
  api->call({.route = ApiCall::Route::kDelete,
             .readers = {last_reader_},
             .owner = user.owner,
             .id = user.id,
             .follow_ups = choice});
}

void Clients::on_deleted(const EraseAnswer& answer) {
  const auto found = deleting_.extract(answer.reader);
  if (!found) return;
  const Deleting& deleting = found.mapped();
  for (const StreamId& id : answer.follow_ups) {
    if (deleting.gone_before.contains(id) && must_be_erased(users_.at(id)))
      cluster_.violation(fmt::format("erased: follow-up {} stood in a DELETE's way", id.to_string()));
  }
  if (!answer.follow_ups.empty() && --deleting.user->erasures_ordered == 0)
    history_.erasures.erase(deleting.user->id);
  if (!answer.follow_ups.empty() || deleting.choice == FollowUps::kKeep) return;
  const Micros now = cluster_.network.now();
  deleting.user->follow_ups_erased_at = std::min(deleting.user->follow_ups_erased_at, now);
  for (User* follow_up : follow_ups_of(*deleting.user)) {
    MOEHUB_PROBE("sim.follow_up_erased");
    follow_up->erased_at = std::min(follow_up->erased_at, now);
  }
}

}  // namespace moehub
