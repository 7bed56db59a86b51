// The action by which `moehub group` closes or opens this coordinator's group, and learns what it holds.

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/server.h"

namespace moehub {
namespace {

using nlohmann::json;

// In the order of ClosureState.
constexpr std::array<std::string_view, 3> kStateNames{"stopped", "closed", "open"};

// An empty object only asks.
ApiResult<ClosureOrder> order_in(const std::string& text, GroupId home) {
  json body = json::parse(text, nullptr, false);
  if (body == json::object()) return ClosureOrder{};
  const auto malformed = refuse(400, "invalid_value", "the body must have a `group`, `version` and `state`");
  if (!body.is_object() || !body["version"].is_number_unsigned() || !body["state"].is_string())
    return malformed;
  const auto* const name = std::ranges::find(kStateNames, body["state"].get<std::string>());
  if (name == kStateNames.end() || body["version"] > UINT32_MAX) return malformed;
  if (body["group"] != home)
    return refuse(400, "invalid_value", fmt::format("this coordinator is of group {}", home), "group");
  return ClosureOrder{body["version"], static_cast<ClosureState>(name - kStateNames.begin())};
}

json fingerprints_json(const std::vector<uint64_t>& models) {
  json fingerprints = json::array();
  for (const uint64_t model : models) fingerprints.push_back(fmt::format("{:016x}", model));
  return fingerprints;
}

json counts_json(const std::vector<StreamsOfModel>& counts) {
  json by_model = json::object();
  for (const auto& [model, count] : counts) by_model[fmt::format("{:016x}", model)] = count;
  return by_model;
}

json json_of(const ClosureReply& reply, const Front& front) {
  const Obligations& held = reply.obligations;
  return {{"group", front.options.groups.home},
          {"version", reply.order.version},
          {"state", kStateNames.at(static_cast<size_t>(reply.order.state))},
          {"binds_all", reply.binds_all},
          {"guests", held.guests},
          {"unfinished_streams", counts_json(held.unfinished)},
          {"half_begun_lists", counts_json(held.half_begun_lists)},
          {"streams_in_use", held.streams_in_use},
          {"saved_streams", held.saved_streams},
          {"kept_models", reply.kept_models ? fingerprints_json(*reply.kept_models) : json()},
          {"models_of_lists", fingerprints_json(front.models()->models_of_lists())},
          {"bars_keys", held.bars_keys ? json(*held.bars_keys) : json()},
          {"uncharged_choices", held.uncharged_choices}};
}

}  // namespace

ApiResult<> ApiServer::set_closure(Call& call) {
  if (front_->options.coordinator.empty())
    return refuse(404, "not_found", "only coordinators have a group; `moehub group` asks them");
  return order_in(call.request.body, front_->options.groups.home).map([&](const ClosureOrder& order) {
    if (order.version > 0) {
      spdlog::info("key {} asks that this group be {}", json_text(call.caller->holder().name),
                   kStateNames.at(static_cast<size_t>(order.state)));
    }
    admin_queries_[++last_query_] = call.exchange;
    transport_.send(control_lane(), ClosureQuery{last_query_, order});
  });
}

void ApiServer::on_closure_reply(const ClosureReply& reply) {
  const auto query = admin_queries_.extract(reply.query);
  if (!query) return;
  if (!reply.failure.empty()) return front_->send_error(*query.mapped(), {503, "unavailable", reply.failure});
  query.mapped()->respond({.body = json_text(json_of(reply, *front_))});
}

}  // namespace moehub
