// The action behind `moehub key`, and the requests that wait until this node knows which keys are valid.

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "api/server.h"

namespace moehub {
namespace {

using nlohmann::json;

// As long as a request waits for a majority anywhere else.
constexpr Micros kLongestWaitForKeys = 3 * kSecond;
constexpr Micros kLookAgainPeriod = 2 * kMillisecond;

ApiResult<SaveKeyFacts> parse_order(const std::string& body) {
  try {
    const json given = json::parse(body);
    SaveKeyFacts order{.owner = given.at("owner")};
    for (const json& fact : given.at("facts")) {
      const auto topic = static_cast<KeyTopic>(std::min<uint64_t>(fact.at(0).get<uint64_t>(), UINT8_MAX));
      if (topic != KeyTopic::kRevoked && topic != KeyTopic::kFirstKey && !is_a_term(topic))
        return refuse(400, "invalid_value", "a fact has an unknown topic", "facts");
      order.facts.push_back({topic, fact.at(1), fact.at(2), fact.at(3)});
    }
    return order;
  } catch (const json::exception&) {
    return refuse(400, "invalid_value", "this route is for `moehub key`, of the coordinator's version");
  }
}

size_t own_group_size(const GroupTable& table) {
  const auto own = std::ranges::find(table.groups, table.home, &GroupNews::group);
  return own == table.groups.end() ? 1 : own->coordinators.size();
}

uint64_t latest_stamp(const KnownFacts& known) {
  uint64_t latest = 0;
  for (const KeyFact& fact : known.all()) {
    if (is_a_term(fact.topic)) latest = std::max(latest, fact.stamp);
  }
  return latest;
}

}  // namespace

ApiResult<> ApiServer::save_key_facts(Call& call) {
  if (front_->options.groups.gateway)
    return refuse(404, "not_found", "only coordinators keep keys; give `moehub key` the cluster file");
  return parse_order(call.request.body).map([&](SaveKeyFacts order) {
    order.query = ++last_query_;
    transport_.send(control_lane(), order);
    key_queries_[order.query] = [this, exchange = call.exchange, owner = order.owner,
                                 asked_at = clock_.now()](const KeyFactsSaved& reply) {
      if (!reply.saved) {
        return front_->send_error(
            *exchange,
            {503, "unavailable", problem_.empty() ? "no majority of its group has saved it" : problem_});
      }
      const KnownFacts& known = front_->keyring->facts();
      json name_was_used;
      if (reply.owner_has_had_streams || known.find(KeyTopic::kFirstKey, owner)) {
        name_was_used = true;
      } else if (knows_keys(asked_at, Outage::kWaits)) {
        name_was_used = false;
      }
      exchange->respond({.body = json_text({{"group", front_->options.groups.home},
                                            {"groups", readers_.groups()},
                                            {"coordinator", front_->options.coordinator},
                                            {"coordinators", own_group_size(front_->options.groups)},
                                            {"workers_were_alarmed", reply.workers_were_alarmed},
                                            {"latest_stamp", latest_stamp(known)},
                                            {"working_keys", front_->keyring->working_keys_of(owner)},
                                            {"name_was_used", name_was_used}})});
    };
  });
}

bool ApiServer::knows_keys(Micros asked_at, Outage outage) const {
  const KnownFacts& known = front_->keyring->facts();
  const Micros as_of =
      std::max(known.complete_at.load(), outage == Outage::kWorks ? known.asked_around_at.load() : 0);
  return as_of != 0 && readers_.sleep().look().aged(as_of) >= asked_at - kKeyLease;
}

// Any group may know of a revocation.
std::string ApiServer::why_keys_are_unknown() const {
  for (const GroupNews& row : readers_.table().groups) {
    if (row.coordinators.empty())
      return "not every group can be asked which keys have been revoked: " + file_lacks_group(row.group);
  }
  return kKeysUnknown;
}

// One that has waited too long is refused even if it could now be served: this node may have been frozen.
Micros ApiServer::release_held_calls() {
  const Micros now = clock_.now();
  for (HeldCall& held : std::exchange(held_calls_, {})) {
    if (held.exchange->closed()) continue;
    if (now >= held.since + kLongestWaitForKeys) {
      held.exchange->respond(turn_away(
          held.request, {503, "unavailable", problem_.empty() ? why_keys_are_unknown() : problem_}));
    } else if (shut_down_ || knows_keys(held.since, held.outage)) {
      serve(std::move(held.request), held.exchange, held.since);
    } else {
      held_calls_.push_back(std::move(held));
    }
  }
  return held_calls_.empty() ? kNever : now + kLookAgainPeriod;
}

}  // namespace moehub
