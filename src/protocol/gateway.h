#pragma once

#include "protocol/groups.h"
#include "protocol/reading.h"
#include "protocol/status.h"

namespace moehub {

// What an API lane can ask for, and no more: a gateway may run where the cluster's secret must not go. Any
// other message breaks its link.
constexpr bool gateway_may_send(MessageKind kind) {
  const bool about_a_stream = kind >> 8 == Submit::kKind >> 8 && kind != AnswersOpen::kKind;
  return about_a_stream || kind == AreYouThere::kKind || kind == AskForNews::kKind ||
         kind == StatusQuery::kKind || kind == AdminCommand::kKind;
}

}  // namespace moehub
