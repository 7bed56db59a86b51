#include "coordinator/hosting/kept_streams.h"

#include "base/probe.h"

namespace moehub {
namespace {

void pass_on(const AskWhichKept& question, const GroupTable& groups, Transport& transport) {
  const auto group = std::ranges::find(groups.groups, question.group, &GroupNews::group);
  if (group == groups.groups.end() || group->coordinators.empty()) return;
  MOEHUB_PROBE("driving.asked_about_a_guests_rows");
  transport.send(Address::of(group->coordinators[question.turn % group->coordinators.size()].node), question);
}

}  // namespace

void vouch_for_kept_streams(const Envelope& envelope, const Replica& replica, const GroupTable& groups,
                            Transport& transport) {
  envelope.handle<AskWhichKept>([&](const AskWhichKept& question) {
    if (question.group != groups.home) {
      // Only once, whatever the cluster files say.
      if (envelope.from == question.runner) pass_on(question, groups, transport);
      return;
    }
    const ReplicaHealth health = replica.health();
    // A member that cannot write takes no new record, so it would deny every newer stream.
    if (!health.has_majority || health.catching_up || health.disk_suspect || !health.store_error.empty())
      return;
    FoundKept answer{question.serial, question.group, question.runner};
    for (const auto& [created_wall, id] : question.streams) {
      answer.is_kept.push_back(replica.created_wall_of(id).value_or(kNever) <= created_wall);
      answer.expires_wall.push_back(replica.expires_wall_of(id));
    }
    transport.send(envelope.from, answer);
  });
  envelope.handle<FoundKept>([&](const FoundKept& answer) {
    if (answer.runner != transport.self()) transport.send(answer.runner, answer);
  });
}

}  // namespace moehub
