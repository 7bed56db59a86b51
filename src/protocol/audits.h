#pragma once

// Holders repeat samples of each other's work, to find a machine that miscomputes (docs/operating/audits.md).

#include <cstdint>
#include <optional>
#include <vector>

#include "base/request.h"
#include "kernels/fixed_point.h"
#include "model/logit_slice.h"
#include "protocol/roster.h"

namespace moehub {

// As engine/audit/kinds.h describes them.
enum class SampleKind : uint8_t {
  kLayer,
  kExperts,
  kDraw,
  kLogits,
  kCrewsRow,
  kGuessedRow,
  kLongRow,
  kReusedSelection,
  kSum,
  kEmbedding,
  kSliceAnswer,
  kSearch,
};
constexpr size_t kSampleKinds = static_cast<size_t>(SampleKind::kSearch) + 1;

// Of one layer's cache rows in a sample. Its witness has three copies for a moment.
constexpr size_t kMostContextBytes = 64 << 20;

struct SampledExchange {
  LogitRange window;                 // of the hub's survey, if it asked for one
  std::vector<SliceAnswer> answers;  // by slice
};

// One row's work, with all that it read but the weights. So every sound holder gets the same result, whatever
// its own caches hold and whoever made the inputs.
struct WorkSample {
  uint64_t setup = 0;  // a digest of the release, the model and the layout, on which the result depends too
  SampleKind kind = SampleKind::kLayer;
  std::vector<PartId> parts;  // that have the weights
  uint32_t layer = 0;
  uint32_t position = 0;
  Bytes input;
  // Of a layer: the earlier cache rows that it attends to, and what remote experts added.
  Bytes context;
  std::vector<int32_t> received;
  std::vector<uint32_t> selection;  // of an earlier layer, if this one reuses it
  // Of experts. A sum has one, for its weight.
  std::vector<Choice> choices;
  // Of a draw.
  Sampling sampling;
  std::optional<Extras> extras;
  std::vector<Token> text;
  uint32_t prompt_length = 0;
  std::vector<uint64_t> mask;
  // Of a split head's logits, and of an answer about them.
  IdRange ids;
  std::optional<Steering> steering;
  std::optional<SliceQuestion> question;
  // Of a hub's search among those.
  std::vector<IdRange> slices;
  std::vector<SampledExchange> exchanges;
};

// Some bytes of an encoded WorkSample. The witness asks for each further piece.
struct SamplePiece {
  static constexpr MessageKind kKind = 0x01e5;
  uint64_t sample = 0;        // the digest of them all
  std::vector<PartId> parts;  // as in the sample
  bool is_referral = false;   // for a third opinion, so the witness reads whichever weights it lacks
  uint32_t size = 0;
  uint32_t offset = 0;
  Bytes bytes;
};

struct WorkRepeated {
  static constexpr MessageKind kKind = 0x01e1;
  uint64_t sample = 0;
  std::optional<uint64_t> result;  // a digest, or none if the holder is busy or lacks the weights
  Micros took = 0;
  std::optional<uint32_t> has_bytes;  // then this is not the answer yet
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

// From a hub whose check of a stream has found a difference, to its own auditor and then the workers'.
struct SampleNow {
  static constexpr MessageKind kKind = 0x01e6;
};

// A live member of the group.
struct AuditPeer {
  NodeId node = 0;
  uint32_t machine = 0;
  uint64_t boot = 0;
  bool is_coordinator = false;
  bool operator==(const AuditPeer&) const = default;
};

// To a hub, which answers with the list that its control lane last sent it.
struct AskHolders {
  static constexpr MessageKind kKind = 0x01e3;
};

struct HoldersListed {
  static constexpr MessageKind kKind = 0x01e4;
  Roster roster;
  std::vector<AuditPeer> peers;
};

}  // namespace moehub
