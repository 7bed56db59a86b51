// The actions that erase streams.

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/server.h"

namespace moehub {

ApiResult<> ApiServer::erase_stream(Call& call) {
  return reading_of(call, Reading::Form::kEnding).map([&](Reading reading) {
    const char* object = reading.as_response ? "response" : "stream";
    reading.on_erased = [exchange = call.exchange, id = call.name, object](uint32_t /*count*/) {
      exchange->respond({.body = json_text({{"id", id}, {"object", object}, {"deleted", true}})});
    };
    readers_.erase(std::move(reading), call.caller->owner(), false);
  });
}

ApiResult<> ApiServer::erase_streams_of_key(Call& call) {
  spdlog::info("admin request {} from key {}", json_text(call.request.path),
               json_text(call.caller->holder().name));
  erase_in_groups(std::make_shared<const Call>(std::move(call)), readers_.groups(), 0);
  return {};
}

// One group after another, so that the first failure is the answer.
void ApiServer::erase_in_groups(const std::shared_ptr<const Call>& call, std::vector<GroupId> groups,
                                uint64_t erased) {
  if (groups.empty()) {
    // A revoked key is in no file, so a misspelt name cannot be refused.
    const std::string message =
        erased == 0 ? fmt::format("{} has no streams to erase; check that this is the key's name", call->name)
                    : fmt::format("every stream of {} is erased ({} in all)", call->name, erased);
    return call->exchange->respond({.body = json_text({{"message", message}, {"erased", erased}})});
  }
  const GroupId group = groups.back();
  groups.pop_back();
  readers_.erase({.id = StreamId{}.in_group(group),
                  .form = Reading::Form::kEnding,
                  .exchange = call->exchange,
                  .caller = call->caller,
                  .key = call->key,
                  .on_erased = [=, this](uint32_t count) { erase_in_groups(call, groups, erased + count); }},
                 KeyHolder{.name = call->name}.owner(), true);
}

}  // namespace moehub
