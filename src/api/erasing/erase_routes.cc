// The actions that erase streams.

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/erasing/erase_steps.h"
#include "api/server.h"

namespace moehub {
namespace {

// For each key and lane. No connection bounds the deletions whose clients have left.
constexpr int kMostAbandonedDeletes = 64;

HttpResponse report_of(const std::string& name, uint64_t erased, const std::vector<GroupId>& groups) {
  // A revoked key is in no file, so a misspelt name cannot be refused.
  const std::string message =
      erased == 0 ? fmt::format("{} has no streams to erase; check that this is the key's name", name)
                  : fmt::format("every stream of {} is erased ({} in all)", name, erased);
  return {.body = json_text({{"message", message}, {"erased", erased}, {"groups", groups}})};
}

ApiResult<FollowUps> parse_follow_ups(const HttpRequest& request) {
  const std::optional<std::string_view> given = request.parameter("follow_ups");
  if (!given) return FollowUps::kRefuse;
  if (*given == "erase") return FollowUps::kErase;
  if (*given == "keep") return FollowUps::kKeep;
  return refuse(400, "invalid_value", "`follow_ups` must be erase or keep", "follow_ups");
}

void refuse_for(const std::vector<StreamId>& follow_ups, Front& front, HttpExchange& exchange) {
  std::vector<std::string> ids;
  ids.reserve(follow_ups.size());
  for (const StreamId& id : follow_ups) ids.push_back("resp_" + id.to_string());
  const ApiError error{.status = 409,
                       .code = "has_follow_ups",
                       .message = fmt::format(
                           "follow-up turns hold a copy of its text ({}{}); add `?follow_ups=erase` to erase "
                           "them too, or `?follow_ups=keep` to leave them",
                           ids.front(), ids.size() == 1 ? "" : fmt::format(" and {} more", ids.size() - 1)),
                       .field = "follow_ups",
                       .headers = {{"X-Should-Retry", "false"}}};  // OpenAI's SDKs retry a 409
  nlohmann::json described = error.to_json();
  described["follow_ups"] = ids;
  HttpResponse response = error.to_response();
  response.body = json_text({{"error", described}});
  front.metrics.of_default_model().count_error(error.code);
  exchange.respond(response);
}

ApiResult<> admit_deletion(const std::shared_ptr<HttpExchange>& client,
                           std::vector<std::weak_ptr<HttpExchange>>& under_way) {
  std::erase_if(under_way, [](const auto& other) { return other.expired(); });
  const auto has_left = [](const auto& other) { return other.lock()->closed(); };
  if (std::ranges::count_if(under_way, has_left) >= kMostAbandonedDeletes)
    return refuse(429, "overloaded",
                  "too many of this key's DELETEs are still under way, though their clients have left");
  under_way.push_back(client);
  return {};
}

}  // namespace

ApiResult<> ApiServer::erase_stream(Call& call) {
  const ApiResult<FollowUps> follow_ups = parse_follow_ups(call.request);
  if (!follow_ups) return tl::unexpected(follow_ups.error());
  if (ApiResult<> admitted = admit_deletion(call.exchange, deleting_[call.caller->owner()]); !admitted)
    return admitted;
  return reading_of(call, Reading::Form::kEnding).map([&](const Reading& reading) {
    const auto answer = [this, exchange = call.exchange, id = call.name,
                         object = reading.as_response ? "response" : "stream"](const auto& in_the_way) {
      if (!in_the_way) return front_->send_error(*exchange, in_the_way.error());
      if (!in_the_way->empty()) return refuse_for(*in_the_way, *front_, *exchange);
      exchange->respond({.body = json_text({{"id", id}, {"object", object}, {"deleted", true}})});
    };
    const auto begin = [this, reading, follow_ups = *follow_ups, answer] {
      delete_for(reading, follow_ups, readers_, answer);
    };
    *follow_ups == FollowUps::kKeep ? begin() : readers_.with_all_groups(call.exchange, begin);
  });
}

ApiResult<> ApiServer::erase_streams_of_key(Call& call) {
  spdlog::info("admin request {} from key {}", json_text(call.request.path),
               json_text(call.caller->holder().name));
  const Reading reading{
      .form = Reading::Form::kEnding, .exchange = call.exchange, .caller = call.caller, .key = call.key};
  readers_.with_all_groups(call.exchange, [this, reading, name = call.name] {
    const std::vector<GroupId> groups = readers_.groups();
    std::vector<Erase> orders;
    orders.reserve(groups.size());
    for (const GroupId group : groups)
      orders.push_back(
          {.id = StreamId{}.in_group(group), .owner = KeyHolder{.name = name}.owner(), .all = true});
    send_all(orders, sender_for(reading, readers_),
             [this, exchange = reading.exchange, name, groups](const ApiResult<EraseAnswer>& answer) {
               if (!answer) return front_->send_error(*exchange, answer.error());
               exchange->respond(report_of(name, answer->erased, groups));
             });
  });
  return {};
}

}  // namespace moehub
