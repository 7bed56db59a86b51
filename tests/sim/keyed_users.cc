#include "sim/keyed_users.h"

#include <xxhash.h>

#include "api/requests/refusals.h"
#include "api/shapes/presentation.h"
#include "base/probe.h"
#include "streams/ledger/usage.h"
#include "streams/store/disk_format.h"

namespace moehub {
namespace {

// Enough for a claim to lapse, and for the coordinators to catch up.
constexpr Micros kRetryLimit = 120 * kSecond;
// These users also read ids that no answer has named yet. A first attempt that is younger has left no mark.
constexpr Micros kTimeToBeMarked = 250 * kMillisecond;

template <typename... Numbers>
uint64_t hash_of(Numbers... numbers) {
  const std::array<uint64_t, sizeof...(Numbers)> words{numbers...};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace

KeyedUsers::Door::Door(KeyedUsers& users, SimLane& lane, GroupTable table)
    : users(users), clock(lane), relay(std::move(table), lane, lane, *this, users.dice_.bits()) {
  lane.add(relay);
}

void KeyedUsers::open_door(NodeId node, const GroupTable& table) {
  doors_.try_emplace(node, *this, network_.lane(Address::of(node, kFirstApiLane)), table);
}

const Workload::Sample& KeyedUsers::sample_of(const Key& key) const {
  return cluster_.workload.samples()[key.hash % Workload::kFirstLongSample];
}

// A table may lack a group that is younger than its lease, or out of reach. That must hold nothing to erase.
bool KeyedUsers::is_new_and_empty(GroupId group) const {
  const auto due = listed_by_.find(group);
  if (due == listed_by_.end() || network_.now() >= due->second) return false;
  return std::ranges::none_of(cluster_.nodes, [group](const SimNode& node) {
    const auto first = node.disk.contents.lower_bound(key_of(KeyKind::kOrigin));
    return node.group == group && first != node.disk.contents.end() &&
           first->first.starts_with(key_of(KeyKind::kOrigin));
  });
}

// An erasure goes to the groups of a table that is whole.
KeyedUsers::Door& KeyedUsers::any_door() {
  auto& [node, door] = *std::next(doors_.begin(), dice_.between(0, doors_.size() - 1));
  for (const GroupId group : groups_) {
    if (door.knows_all_groups() && door.relay.table().find(group) == nullptr && !is_new_and_empty(group))
      cluster_.violation(fmt::format("groups: node {} would leave group {} out of an erasure", node, group));
  }
  return door;
}

void KeyedUsers::make_a_call() {
  if (keys_.empty() || dice_.one_in(5)) add_key();
  if (dice_.one_in(10)) read_usage(*std::next(groups_.begin(), dice_.between(0, groups_.size() - 1)), [] {});
  Key& key = dice_.pick(keys_);
  if (key.attempts.empty() || !dice_.one_in(3)) return submit(key);
  dice_.one_in(6) ? erase(key) : read_every_attempt(key);
}

void KeyedUsers::add_key() {
  Key* parent = !keys_.empty() && dice_.one_in(2) ? &dice_.pick(keys_) : nullptr;
  if (parent != nullptr && (!parent->stream || parent->parent != nullptr || parent->given_up))
    parent = nullptr;
  keys_.push_back({dice_.bits(), parent != nullptr ? parent->owner : keys_.size() + 1, parent});
  keys_.back().most = {dice_.one_in(2), dice_.one_in(3), dice_.one_in(2) ? 2U : 0U, models_differ_};
}

StreamId KeyedUsers::id_of(const Key& key, const Variant& variant) {
  return {key.hash, hash_of(key.hash, variant.body, variant.model)};
}

std::optional<uint32_t> KeyedUsers::body_of(const Key& key, const StreamId& stream) {
  for (const Variant& variant : key.sent) {
    if (id_of(key, variant).low == stream.low) return variant.body;
  }
  return std::nullopt;
}

void KeyedUsers::submit(Key& key) {
  // A lane reads the parent first.
  if (key.may_lack_its_parent()) return;
  Door& door = any_door();
  const auto up_to = [this](uint32_t most) -> uint32_t { return dice_.between(0, most); };
  const Variant variant{up_to(key.most.body), up_to(key.most.spelling), up_to(key.most.salt),
                        up_to(key.most.model)};
  const StreamId id = door.relay.place(id_of(key, variant), key.hash, 1);
  key.sent.push_back(variant);
  key.attempts.insert(id);
  key.submitted_at = network_.now();
  key.denied.clear();
  Request request{sample_of(key).generation, key.owner, 1, /*background=*/true, Presentation{}.encode()};
  if (key.parent != nullptr) {
    request.sources = {key.parent->stream.value_or(StreamId{})};
    request.created_wall = key.parent->created_wall;
  }
  const auto digest_with = [&](uint32_t salt) {
    return hash_of(key.hash, variant.body, variant.spelling, salt);
  };
  const KeyMark mark{.digest = digest_with(variant.salt),
                     .epoch = variant.model,
                     .key_hash = key.hash,
                     .unsalted_digest = digest_with(0)};
  if (key.given_up) return;
  call(key, door, Submit{.id = id, .request = request, .idempotent = true, .key = mark});
  door.calls.at(readers_).variant = variant;
  if (dice_.one_in(8)) hang_up_soon(readers_);
}

void KeyedUsers::hang_up_soon(ReaderId reader) {
  network_.after(dice_.duration(10, 100 * kMillisecond), [this, reader] {
    for (auto& [node, door] : doors_) {
      const auto call = door.calls.find(reader);
      if (call != door.calls.end() && call->second.trip.is_under_way()) door.relay.detach(call->second.trip);
    }
  });
}

void KeyedUsers::read_every_attempt(Key& key) {
  for (const StreamId& id : key.attempts) call(key, any_door(), Attach{.id = id, .owner = key.owner});
}

void KeyedUsers::erase(Key& key) {
  Door& door = any_door();
  if (key.given_up || !door.knows_all_groups()) return;
  std::vector<GroupId> groups;
  for (const GroupNews& news : door.relay.table().groups) groups.push_back(news.group);
  const SendErase send = [this, &key, &door](Erase order, TakeErasure take) {
    call(key, door, std::move(order), std::move(take));
  };
  dice_.one_in(4) ? erase_owner_of(key, groups, send) : delete_an_attempt(key, groups, send);
}

void KeyedUsers::erase_owner_of(Key& key, const std::vector<GroupId>& groups, const SendErase& send) {
  cluster_.note("erase owner {}", key.owner);
  std::vector<Key*> owed;
  for (Key& other : keys_) {
    other.erasures_ordered += other.owner == key.owner;
    if (other.owner == key.owner && other.stream) owed.push_back(&other);
  }
  std::vector<Erase> orders;
  orders.reserve(groups.size());
  for (const GroupId group : groups)
    orders.push_back({.id = StreamId{}.in_group(group), .owner = key.owner, .all = true});
  send_all(orders, send, [owed](const ApiResult<EraseAnswer>& answer) {
    if (answer) MOEHUB_PROBE("sim.owner_erased_in_every_group");
    for (Key* one : owed) one->erased |= answer.has_value();
  });
}

void KeyedUsers::delete_an_attempt(Key& key, const std::vector<GroupId>& groups, const SendErase& send) {
  const StreamId id = key.stream.value_or(*key.attempts.begin());
  const FollowUps follow_ups = dice_.pick({FollowUps::kRefuse, FollowUps::kErase, FollowUps::kKeep});
  cluster_.note("delete {} with follow-ups {}", id.to_string(), static_cast<int>(follow_ups));
  for (Key& other : keys_)
    other.erasures_ordered += &other == &key || (other.parent == &key && follow_ups == FollowUps::kErase);
  const auto done = [=, this, &key, was_saved = key.stream.has_value()](const auto& in_the_way) {
    if (in_the_way ? !in_the_way->empty() : in_the_way.error().status != 404) return;
    cluster_.note("{} is deleted", id.to_string());
    if (key.given_up) return;
    if (!in_the_way && was_saved && key.erasures_ordered == 1)
      cluster_.violation(fmt::format("saved: a DELETE did not find {}", id.to_string()));
    const bool was_its_only_attempt = key.was_in_doubt && key.attempts.size() == 1;
    if (was_its_only_attempt && !key.stream) MOEHUB_PROBE("sim.unknown_outcome_deleted");
    key.erased |= key.stream == id || was_its_only_attempt;
    for (Key& other : keys_) {
      if (other.parent != &key || key.stream != id || follow_ups == FollowUps::kKeep) continue;
      if (other.stream) MOEHUB_PROBE("sim.follow_up_deleted_with_its_parent");
      other.erased = true;
    }
  };
  delete_stream({id, key.owner, follow_ups, groups}, send, done);
}

void KeyedUsers::call(Key& key, Door& door, StreamOrder order, TakeErasure take_erasure) {
  if (key.given_up) return;
  std::visit([this](auto& one) { one.reader = ++readers_; }, order);
  Call& call = door.calls[readers_] = {.key = &key,
                                       .began_at = network_.now(),
                                       .was_erased = key.erased,
                                       .trip = Trip(std::move(order)),
                                       .take_erasure = std::move(take_erasure)};
  const Trip& trip = call.trip;
  call.was_saved = key.stream && (trip.has<Submit>() || trip.id() == key.stream);
  call.was_denied = key.denied.contains(trip.id());
  cluster_.note("call {}: {} {}", readers_,
                trip.has<Submit>()  ? "submit"
                : trip.has<Erase>() ? "erase"
                                    : "read",
                trip.id().to_string());
  door.relay.begin_round(call.trip);
}

void KeyedUsers::on_shown(const Call& call, const Opened& opened) {
  Key& key = *call.key;
  const std::string id = opened.id.to_string();
  cluster_.note("call {} is shown {}", call.trip.reader(), id);
  if (key.given_up) return;
  if (call.was_erased) cluster_.violation(fmt::format("erased: {} was shown after its key's erasure", id));
  if (call.was_denied && key.denied.contains(opened.id))
    cluster_.violation(fmt::format("expired: {} was shown after a 404", id));
  if (key.stream && key.stream != opened.id)
    cluster_.violation(fmt::format("keys: one key has {} and {}", key.stream->to_string(), id));
  if (call.trip.has_key() && body_of(key, opened.id) != call.variant.body)
    cluster_.violation(fmt::format("keys: another body was shown {}", id));
  key.stream = opened.id;
  key.created_wall = opened.request.created_wall;
}

void KeyedUsers::on_delivered(Call& call, const Delivered& delivered) {
  const std::vector<Token>& expected = sample_of(*call.key).answer.tokens;
  if (delivered.first_index != call.tokens)
    cluster_.violation("order: an answer repeated or left out tokens");
  for (const Token token : delivered.tokens) {
    if (call.tokens >= expected.size() || token != expected[call.tokens])
      cluster_.violation(fmt::format("reference: {} has a wrong token", call.trip.id().to_string()));
    ++call.tokens;
  }
  if (!call.key->given_up) call.key->tokens = std::max(call.key->tokens, call.tokens);
}

// Nobody cancels, and no deadline comes.
void KeyedUsers::on_ended(const Call& call, const Ended& ended) {
  if (!is_complete(ended.finish) || call.tokens != sample_of(*call.key).answer.tokens.size())
    cluster_.violation(fmt::format("one-ending: {} was cut short", call.trip.id().to_string()));
  call.key->answered = true;
}

void KeyedUsers::on_refused(const Call& call, const Refused& refused) {
  Key& key = *call.key;
  const bool submits = call.trip.has<Submit>();
  cluster_.note("call {} is refused: {}", call.trip.reader(), refused.message);
  if (call.take_erasure) return call.take_erasure(tl::unexpected(error_of(refused, /*is_new=*/false)));
  if (refused.why == Refusal::kOutcomeUnknown) key.in_doubt_at = std::min(key.in_doubt_at, network_.now());
  if (refused.why == Refusal::kOutcomeUnknown && !std::exchange(key.was_in_doubt, true) && dice_.one_in(3))
    network_.after(0, [this, &key] { erase(key); });
  if (refused.why == Refusal::kKeyReused) return on_key_reused(call);
  if (refused.why != Refusal::kNotFound || key.given_up) return;
  if (key.erasures_ordered == 0 && (call.was_saved || (submits && !key.may_lack_its_parent())))
    cluster_.violation(fmt::format("saved: {} was not found", call.trip.id().to_string()));
  const bool was_named = key.in_doubt_at < call.began_at && key.attempts.size() == 1;
  if (key.submitted_at < call.began_at - (was_named ? 0 : kTimeToBeMarked)) key.denied.insert(call.trip.id());
  key.answered |= submits;
}

// The erasure of an attempt that was never seen does not know its body without the salt.
void KeyedUsers::on_key_reused(const Call& call) {
  Key& key = *call.key;
  key.answered = true;
  if (key.given_up || key.erasures_ordered > 0) return;
  const Variant& own = call.variant;
  const bool has_own_body = call.was_saved && body_of(key, key.stream.value()) == own.body;
  const auto is_other_request = [&](const Variant& other) {
    return other.body == own.body ? other.spelling != own.spelling && key.most.model > 0 : !has_own_body;
  };
  if (std::ranges::none_of(key.sent, is_other_request))
    cluster_.violation(fmt::format("keys: call {} was taken for another request", call.trip.reader()));
}

// Without a group, that of the whole cluster since it began.
KeyedUsers::Usages KeyedUsers::least_usage(std::optional<GroupId> group) const {
  Usages least;
  for (const Key& key : keys_) {
    if (key.stream && key.tokens > 0 && (!group || (key.stream->group() == group && !key.given_up)))
      add(least[key.owner], {1, sample_of(key).generation.prompt.size(), key.tokens});
  }
  return least;
}

void KeyedUsers::check_usage(Usages read, Usages least) {
  Usages most;
  for (const Key& key : keys_) {
    // An attempt that was under way when its group went may run again.
    const uint64_t lives = key.attempts.empty() ? 0 : 1 + key.given_up;
    const Workload::Sample& sample = sample_of(key);
    add(most[key.owner],
        {lives, lives * sample.generation.prompt.size(), lives * sample.answer.tokens.size()});
  }
  for (const auto& [owner, limit] : most) {
    if (least[owner] == limit) MOEHUB_PROBE("sim.usage_known_exactly");
    for (const UsageCounter counter : {kRequests, kPromptTokens, kCompletionTokens}) {
      const uint64_t count = read[owner][counter];
      if (count >= least[owner][counter] && count <= limit[counter]) continue;
      cluster_.violation(fmt::format("usage: counter {} of owner {} is {}, and should be {} to {}",
                                     static_cast<int>(counter), owner, count, least[owner][counter],
                                     limit[counter]));
    }
  }
}

void KeyedUsers::read_usage(GroupId group, const std::function<void()>& then) {
  const SimNode& node = cluster_.any_coordinator_of(group);
  if (!node.process || node.paused) return;
  const auto on_read = [=, this, least = least_usage(group), before = usage_[group]](const auto& reading) {
    if (!reading || !groups_.contains(group)) return;
    MOEHUB_PROBE("sim.usage_read");
    Usages read;
    for (const OwnersUsage& one : reading->owners) read[one.owner] = one.counts;
    for (const auto& [owner, counts] : before) {
      if (!std::ranges::equal(counts, read[owner], std::less_equal()))
        cluster_.violation(fmt::format("usage: that of owner {} fell in group {}", owner, group));
    }
    check_usage(read, least);
    for (const auto& [owner, counts] : read) raise(usage_[group][owner], counts);
    then();
  };
  node.process->control->coordinator().replica().usage().read(on_read);
  network_.lane(Address::of(node.id)).wake();
}

void KeyedUsers::demand_usage(GroupId group) {
  const auto is_read = std::make_shared<bool>();
  for (Micros waited = 0; !*is_read; waited += kSecond) {
    if (waited >= 30 * kSecond) return cluster_.violation("progress: usage could not be read");
    read_usage(group, [is_read] { *is_read = true; });
    network_.run_until([&] { return *is_read; }, kSecond);
  }
}

void KeyedUsers::take_leave_of(GroupId group) {
  demand_usage(group);
  for (const auto& [owner, counts] : std::exchange(usage_[group], {})) add(removed_usage_[owner], counts);
  for (Key& key : keys_) {
    key.given_up |= key.stream ? key.stream->group() == group
                               : std::ranges::count(key.attempts, group, &StreamId::group) > 0;
  }
}

void KeyedUsers::demand_answers() {
  for (Key& key : keys_) key.answered = false;
  const auto is_settled = [](const Key& key) {
    return key.answered || key.given_up || key.may_lack_its_parent();
  };
  for (const Micros began = network_.now(); !std::ranges::all_of(keys_, is_settled);) {
    if (network_.now() - began > kRetryLimit)
      return cluster_.violation("progress: a key got no answer though every node has the same file");
    for (Key& key : keys_) submit(key);
    network_.run_for(5 * kSecond);
  }
  for (Key& key : keys_) read_every_attempt(key);
  network_.run_for(10 * kSecond);
}

void KeyedUsers::demand_erased_bytes_gone() {
  for (const Key& key : keys_) {
    if (!key.erased || !key.stream || key.given_up) continue;
    for (const SimNode& node : cluster_.nodes) {
      for (const KeyKind kind : {KeyKind::kUnfinished, KeyKind::kFinished, KeyKind::kOrigin}) {
        if (node.disk.contents.contains(key_of(kind, *key.stream)))
          cluster_.violation(fmt::format("erased: {} still stores {}", node.name, key.stream->to_string()));
      }
    }
  }
}

void KeyedUsers::audit() {
  demand_answers();
  demand_erased_bytes_gone();
  const Usages least = least_usage(std::nullopt);
  Usages total = removed_usage_;
  for (const GroupId group : groups_) {
    demand_usage(group);
    for (const auto& [owner, counts] : usage_[group]) add(total[owner], counts);
  }
  check_usage(total, least);
  for (const auto& [node, door] : doors_) {
    if (door.relay.table().groups.size() != groups_.size())
      cluster_.violation(fmt::format("groups: node {} still waits for a removed group", node));
  }
}

}  // namespace moehub
