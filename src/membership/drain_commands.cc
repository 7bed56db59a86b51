#include "membership/drain_commands.h"

#include <fmt/core.h>

namespace moehub {
namespace {

constexpr Micros kCommandTimeout = 3 * kSecond;
// Long enough to read whatever waited in the sockets during a pause.
constexpr Micros kAfterPause = kSecond;

}  // namespace

void DrainCommands::note_running(Micros now) {
  if (now - std::exchange(ran_at_, now) > kCommandTimeout) distrusts_until_ = now + kAfterPause;
}

void DrainCommands::on_command(Address from, const AdminCommand& command) {
  if (command.action != AdminAction::kDrain && command.action != AdminAction::kUndrain) return;
  const auto refuse = [&](AdminOutcome outcome, std::string message) {
    transport_.send(from, AdminReply{command.query, outcome, std::move(message)});
  };
  note_running(clock_.now());
  // Its sender may have given up long ago, and the node may have been restarted since.
  if (clock_.now() < distrusts_until_)
    return refuse(AdminOutcome::kUnavailable, "this coordinator has just been paused; try again");
  const NodeConfig* node = view_.config().find(command.node);
  if (!node) return refuse(AdminOutcome::kUnknownNode, "the cluster file has no node of that name");
  const Member* member = view_.find(node->id());
  if (!member) {
    const std::string whose = node->spare ? "a spare" : fmt::format("in group {}", node->group);
    return refuse(AdminOutcome::kUnknownNode, fmt::format("{} is {}, and this coordinator serves group {}",
                                                          node->name, whose, view_.group()));
  }
  if (!member->live) return refuse(AdminOutcome::kRefused, node->name + " is down");

  const bool draining = command.action == AdminAction::kDrain;
  if (draining && !member->report.draining) {
    std::vector<NodeId> about_to_drain;
    for (const Command& earlier : commands_) {
      if (earlier.draining) about_to_drain.push_back(earlier.node);
    }
    std::string objection = view_.why_needed(*member, about_to_drain);
    if (!objection.empty()) return refuse(AdminOutcome::kRefused, std::move(objection));
  }
  commands_.push_back({from, command.query, member->id, draining, clock_.now() + kCommandTimeout});
  transport_.send(Address::of(member->id), SetDraining{draining, member->report.wall + kCommandTimeout});
}

void DrainCommands::answer(Micros now) {
  note_running(now);
  std::erase_if(commands_, [&](const Command& command) {
    const Member* member = view_.find(command.node);
    AdminReply reply{command.query, AdminOutcome::kUnavailable, "the node did not confirm; try again"};
    if (member && member->report.draining == command.draining) {
      reply.outcome = AdminOutcome::kDone;
      reply.message = member->config.name + (command.draining ? " is draining" : " is in service");
    } else if (now < command.deadline) {
      return false;
    }
    transport_.send(command.from, reply);
    return true;
  });
}

}  // namespace moehub
