#pragma once

#include "protocol/blocks.h"
#include "streams/replica.h"

namespace moehub {

// Tells runners which streams are still kept, so that they may keep their blocks.
inline void vouch_for_kept_streams(const Envelope& envelope, const Replica& replica, Transport& transport) {
  envelope.handle<AskWhichKept>([&](const AskWhichKept& question) {
    const ReplicaHealth health = replica.health();
    if (!health.has_majority || health.catching_up || health.disk_suspect) return;
    FoundKept answer{question.serial, question.group, question.runner};
    for (const auto& [created_wall, id] : question.streams)
      answer.is_kept.push_back(replica.created_wall_of(id).value_or(kNever) <= created_wall);
    transport.send(envelope.from, answer);
  });
}

}  // namespace moehub
