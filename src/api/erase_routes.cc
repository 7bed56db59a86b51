// The actions that erase streams.

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/server.h"

namespace moehub {
namespace {

struct GroupsErasing {
  size_t left = 0;
  uint64_t erased = 0;
  std::optional<ApiError> error;
};

HttpResponse report_of(const std::string& name, uint64_t erased) {
  // A revoked key is in no file, so a misspelt name cannot be refused.
  const std::string message =
      erased == 0 ? fmt::format("{} has no streams to erase; check that this is the key's name", name)
                  : fmt::format("every stream of {} is erased ({} in all)", name, erased);
  return {.body = json_text({{"message", message}, {"erased", erased}})};
}

}  // namespace

ApiResult<> ApiServer::erase_stream(Call& call) {
  return reading_of(call, Reading::Form::kEnding).map([&](Reading reading) {
    const char* object = reading.as_response ? "response" : "stream";
    reading.on_erased = [exchange = call.exchange, id = call.name, object](uint32_t /*count*/) {
      exchange->respond({.body = json_text({{"id", id}, {"object", object}, {"deleted", true}})});
    };
    readers_.erase(std::move(reading), call.caller->owner(), false);
  });
}

// In all groups at once, so that one that is down holds up no other. The answer waits for them all.
ApiResult<> ApiServer::erase_streams_of_key(Call& call) {
  spdlog::info("admin request {} from key {}", json_text(call.request.path),
               json_text(call.caller->holder().name));
  const std::vector<GroupId> groups = readers_.groups();
  const auto erasing = std::make_shared<GroupsErasing>(GroupsErasing{groups.size()});
  const auto on_erased = [this, erasing, exchange = call.exchange, name = call.name](uint32_t count) {
    erasing->erased += count;
    if (--erasing->left > 0) return;
    if (erasing->error) return front_->send_error(*exchange, *erasing->error);
    exchange->respond(report_of(name, erasing->erased));
  };
  const auto on_refused = [erasing, on_erased](const ApiResult<EarlierStream>& refusal) {
    erasing->error = refusal.error();
    on_erased(0);
  };
  for (const GroupId group : groups) {
    readers_.erase({.id = StreamId{}.in_group(group),
                    .form = Reading::Form::kEnding,
                    .exchange = call.exchange,
                    .caller = call.caller,
                    .key = call.key,
                    .take_snapshot = on_refused,
                    .on_erased = on_erased},
                   KeyHolder{.name = call.name}.owner(), true);
  }
  return {};
}

}  // namespace moehub
