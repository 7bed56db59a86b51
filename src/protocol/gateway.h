#pragma once

// A gateway may run where the cluster's secret must not go, so coordinators take its word for nothing.

#include <string>

#include "protocol/delays.h"
#include "protocol/erasure_watch.h"
#include "protocol/groups.h"
#include "protocol/key_facts.h"
#include "protocol/key_search.h"
#include "protocol/reading.h"
#include "protocol/status.h"

namespace moehub {

// A message that needs the key of the client that it is sent for. If that key may not send it, the answer is
// Refused or an AdminReply.
struct OnBehalf {
  static constexpr MessageKind kKind = 0x0432;
  std::string key;
  MessageKind kind = 0;
  ByteView body;
};

constexpr bool needs_clients_key(MessageKind kind) {
  return kind == Submit::kKind || kind == FindKeyed::kKind || kind == Attach::kKind ||
         kind == Cancel::kKind || kind == Erase::kKind || kind == ListBegan::kKind ||
         kind == AdminCommand::kKind;
}

// Each of those, and Detach, begins with the number that its answer is to have.
inline ReaderId reader_in(ByteView body) { return first_field_in<ReaderId>(body).value_or(0); }

// Any other message breaks its link.
constexpr bool gateway_may_send(MessageKind kind) {
  return kind == OnBehalf::kKind || kind == Detach::kKind || kind == AskWhichErased::kKind ||
         kind == AreYouThere::kKind || kind == AskForNews::kKind || kind == StatusQuery::kKind ||
         kind == AskKeyFacts::kKind || kind == Sounding::kKind;
}

}  // namespace moehub
