#pragma once

// Holders repeat samples of each other's work, to find a machine that miscomputes (docs/operating/audits.md).

#include <cstdint>
#include <optional>
#include <vector>

#include "base/request.h"
#include "kernels/fixed_point.h"
#include "model/head_share.h"
#include "protocol/roster.h"

namespace moehub {

enum class SampleKind : uint8_t { kLayer, kExperts, kDraw, kLogits };
constexpr size_t kSampleKinds = 4;

// One row's work, with all that it read but the weights. So every sound holder gets the same result, whatever
// its own caches hold and whoever made the inputs.
struct WorkSample {
  static constexpr MessageKind kKind = 0x01e0;
  uint64_t setup = 0;  // a digest of the release, the model and the layout, on which the result depends too
  SampleKind kind = SampleKind::kLayer;
  std::vector<PartId> parts;  // that have the weights
  uint32_t layer = 0;
  uint32_t position = 0;
  Bytes input;
  // Of a layer: the earlier cache rows that it attends to, and what remote experts added.
  Bytes context;
  std::vector<int32_t> received;
  // Of experts.
  std::vector<Choice> choices;
  // Of a draw.
  Sampling sampling;
  std::optional<Extras> extras;
  std::vector<Token> text;
  uint32_t prompt_length = 0;
  std::vector<uint64_t> mask;
  // Of a split head's logits.
  IdRange ids;
};

struct WorkRepeated {
  static constexpr MessageKind kKind = 0x01e1;
  uint64_t sample = 0;             // the digest of its bytes, as they arrived
  std::optional<uint64_t> result;  // a digest, or none if the holder is busy or lacks the weights
  Micros took = 0;
};

struct Testimony {
  NodeId node = 0;
  uint32_t machine = 0;
  uint64_t result = 0;
};

// The receiver draws its own conclusion, since the sender may be the bad machine.
struct Accusation {
  static constexpr MessageKind kKind = 0x01e2;
  uint64_t sample = 0;
  std::string work;
  std::vector<Testimony> testimonies;
};

// To a hub, which answers with its Roster.
struct AskHolders {
  static constexpr MessageKind kKind = 0x01e3;
};

struct HoldersListed {
  static constexpr MessageKind kKind = 0x01e4;
  Roster roster;
};

}  // namespace moehub
