#pragma once

// Between hubs and the holders of a split output head.

#include <cstdint>
#include <optional>
#include <vector>

#include "model/logit_slice.h"
#include "plan/layout.h"
#include "protocol/actor.h"

namespace moehub {

constexpr uint32_t kMostHeadRows = 256;

struct RowQuestion {
  uint32_t row = 0;
  SliceQuestion question;
};

// Questions about a batch of rows' logits for some ids. The holder keeps the logits for the next questions,
// but any holder can answer any call that has the rows. A call without questions is a probe.
struct HeadCall {
  static constexpr MessageKind kKind = 0x01c0;
  Micros asked_at = 0;
  uint64_t batch = 0;
  uint64_t oldest_batch = 0;  // that the hub may still ask about
  uint32_t exchange = 0;
  PartId span = 0;
  IdRange ids;
  std::vector<RowQuestion> questions;
  // One of each for a row, or neither if the holder should have the logits. Inputs are normalized.
  ByteView inputs;
  std::vector<std::optional<Steering>> steerings;
};

struct HeadReply {
  static constexpr MessageKind kKind = 0x01c1;
  Micros asked_at = 0;
  uint64_t batch = 0;
  uint32_t exchange = 0;
  IdRange ids;
  uint32_t held_us = 0;              // from the call's arrival until this reply
  uint32_t logit_ps = 0;             // what a logit took, or 0 if the holder had them already
  std::vector<SliceAnswer> answers;  // one a question, or none if it lacks the weights or the logits
};

}  // namespace moehub
