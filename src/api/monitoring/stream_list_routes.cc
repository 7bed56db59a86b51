// The actions behind `moehub streams`. They tell an admin of every key's streams, but none of their text.

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/server.h"

namespace moehub {
namespace {

using nlohmann::json;

// In the order of StreamActivity.
constexpr std::array<std::string_view, 4> kActivityNames{"queued", "parked", "prefill", "decoding"};

constexpr const char* kOnlyCoordinators = "only coordinators hold streams; `moehub streams` asks them";

std::string key_name(Keyring& keyring, OwnerId owner) {
  return keyring.name_of(owner).value_or(fmt::format("({:016x})", owner));
}

std::string list_json(const StreamList& list, const Front& front) {
  json streams = json::array();
  for (const StreamRow& row : list.rows) {
    streams.push_back({{"id", row.id.to_string()},
                       {"key", key_name(*front.keyring, row.owner)},
                       {"state", kActivityNames.at(static_cast<size_t>(row.activity))},
                       {"age_s", static_cast<double>(row.age) / kSecond},
                       {"prompt_tokens", row.prompt_tokens},
                       {"tokens", row.tokens},
                       {"max_tokens", row.max_tokens},
                       {"readers", row.readers},
                       {"background", row.background},
                       {"tier", row.flex ? "flex" : "default"}});
  }
  return json_text({{"coordinator", front.options.coordinator},
                    {"group", front.options.groups.home},
                    {"streams", std::move(streams)},
                    {"left_out", list.left_out}});
}

}  // namespace

void ApiServer::query_streams(std::optional<StreamId> only, std::function<void(StreamList)> then) {
  stream_queries_[++last_query_] = std::move(then);
  transport_.send(control_lane(), ListStreams{last_query_, only});
}

ApiResult<> ApiServer::list_streams(Call& call) {
  if (front_->options.coordinator.empty()) return refuse(404, "not_found", kOnlyCoordinators);
  query_streams(std::nullopt, [this, exchange = call.exchange, caller = call.caller](StreamList list) {
    constexpr size_t kTextOfARow = 200;
    const size_t bytes = list.rows.size() * kTextOfARow;
    const auto render = [list = std::move(list), front = front_]() -> ApiResult<std::string> {
      return list_json(list, *front);
    };
    offload(exchange, caller->owner(), bytes, render, [this, exchange, caller](std::string body) {
      readers_.respond({.exchange = exchange, .caller = caller}, {.body = std::move(body)});
    });
  });
  return {};
}

// It learns whose stream that is, and then cancels it as that owner would.
ApiResult<> ApiServer::cancel_any_stream(Call& call) {
  if (front_->options.coordinator.empty()) return refuse(404, "not_found", kOnlyCoordinators);
  return reading_of(call, Reading::Form::kEnding).map([this](const Reading& reading) {
    query_streams(reading.id, [this, reading](const StreamList& list) {
      const auto refuse_with = [&](const ApiError& error) { front_->send_error(*reading.exchange, error); };
      if (shut_down_) return refuse_with({503, "unavailable", kStopping});
      if (list.rows.empty())
        return refuse_with({404, "stream_not_found", "no unfinished stream has that id"});
      const StreamRow row = std::ranges::max(list.rows, {}, &StreamRow::activity);
      if (row.activity == StreamActivity::kQueued)
        return refuse_with({409, "refused", "that request is still queued; cancel it once it has begun"});
      spdlog::info("key {} cancels stream {} of key {}", json_text(reading.caller->holder().name),
                   row.id.to_string(), json_text(key_name(*front_->keyring, row.owner)));
      readers_.cancel(reading, row.owner);
    });
  });
}

}  // namespace moehub
