// The actions behind `moehub usage`, and behind `moehub group remove`, which hands a group's usage over.

#include <nlohmann/json.hpp>

#include "api/server.h"
#include "coordinator/upkeep/reboot_advice.h"

namespace moehub {

ApiResult<> ApiServer::get_usage(Call& call) {
  if (front_->options.coordinator.empty())
    return refuse(404, "not_found", "only coordinators count usage; `moehub usage` asks them");
  usage_.ask(/*hurried=*/false, [this, exchange = call.exchange, caller = call.caller](const auto& reading) {
    if (!reading) {
      return front_->send_error(
          *exchange,
          {503, "unavailable",
           std::string("no majority of this group's coordinators can vouch for its usage") + kRebootAdvice});
    }
    nlohmann::json usage = usage_json(*reading, *caller);
    usage["coordinator"] = front_->options.coordinator;
    usage["group"] = front_->options.groups.home;
    usage["groups"] = readers_.groups();
    readers_.respond({.exchange = exchange, .caller = caller}, {.body = json_text(usage)});
  });
  return {};
}

// The control lane saves these before it makes the next reading.
ApiResult<> ApiServer::keep_removed_usage(Call& call) {
  return parse_removed_groups(call.request.body).and_then([&](const GroupsRemoved& removed) {
    if (!front_->options.coordinator.empty()) transport_.send(control_lane(), removed);
    return get_usage(call);
  });
}

}  // namespace moehub
