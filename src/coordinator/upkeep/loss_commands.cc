#include "coordinator/upkeep/loss_commands.h"

#include <algorithm>
#include <charconv>

#include <fmt/core.h>

#include "base/probe.h"
#include "plan/cluster_config.h"

namespace moehub {
namespace {

// No longer than `moehub declare-lost` waits for its answer.
constexpr Micros kTicketLife = 5 * kSecond;

// A ticket is the group's time, so any coordinator can check it.
bool is_fresh(const std::string& ticket, Micros wall) {
  Micros given = 0;
  const char* end = ticket.data() + ticket.size();
  return std::from_chars(ticket.data(), end, given).ptr == end && given > wall - kTicketLife &&
         given < wall + kTicketLife;
}

Result<> declare(const AdminCommand& command, Replica& replica) {
  const bool accept_loss = command.action == AdminAction::kAcceptLoss;
  if ((accept_loss || !command.ticket.empty()) && !is_fresh(command.ticket, replica.wall())) {
    MOEHUB_PROBE("records.late_declaration");
    return fail(
        fmt::format("the command has no ticket of the last {} s; give it again", kTicketLife / kSecond));
  }
  return replica.declare_lost(node_id_of(command.node), accept_loss);
}

}  // namespace

std::optional<AdminReply> answer_about_loss(const AdminCommand& command, const std::vector<NodeId>& members,
                                            Replica& replica) {
  const auto reply = [&](AdminOutcome outcome, std::string message) {
    return AdminReply{command.query, outcome, std::move(message)};
  };
  if (command.action == AdminAction::kDrain || command.action == AdminAction::kUndrain) return std::nullopt;
  if (std::ranges::count(members, node_id_of(command.node)) == 0)
    return reply(AdminOutcome::kUnknownNode, command.node + " is not a coordinator of this group");
  if (command.action == AdminAction::kGiveTicket)
    return reply(AdminOutcome::kDone, std::to_string(replica.wall()));
  const bool leaves_folders_out = replica.may_leave_disks_out();
  if (const Result<> declared = declare(command, replica); !declared) {
    return reply(AdminOutcome::kRefused,
                 fmt::format("{} cannot be declared lost: {}", command.node, declared.error().message));
  }
  if (replica.is_alive(node_id_of(command.node))) {
    return reply(AdminOutcome::kDone,
                 fmt::format("{} goes on with the streams that are left, and gives up the rest{}",
                             command.node, leaves_folders_out ? kLeavesFoldersOut : ""));
  }
  return reply(
      AdminOutcome::kDone,
      fmt::format("{} is declared lost; nobody waits for its disk any more{}", command.node,
                  command.action == AdminAction::kAcceptLoss ? ", and what only that held is given up" : ""));
}

}  // namespace moehub
