#pragma once

// A token is drawn by putting questions to the slices of a row's logits (model/token_search.h). These are the
// questions, and a slice's side of them. An answer depends only on its question and the logits.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "kernels/sampling.h"
#include "model/token_choice.h"

namespace moehub {

// Asks for the best logit, and for a sketch of the others.
struct Opening {
  enum class Sketch : uint8_t { kNone, kCounts, kMasses };

  int32_t rate = 0;
  Sketch sketch = Sketch::kNone;
  bool picks_best = false;
  std::optional<Token> picks;  // if the slice has it
  uint32_t likeliest = 0;      // how many raw logits to list
};

// Asks what lies in a window, and what above it.
struct Survey {
  Softmax softmax;
  LogitRange window;
  int32_t floor = 0;  // the least logit that min_p keeps
  uint32_t most_listed = 0;
};

struct Pick {
  Softmax softmax;
  Cutoff cutoff;
  int64_t point = 0;
};

struct SliceQuestion {
  std::optional<Opening> opening;
  std::optional<Survey> survey;
  std::optional<Pick> pick;
  std::optional<int32_t> fine_mass_below;  // the best raw logit of all slices

  // Whether it is safe to answer one that came over a link.
  bool is_sound() const;
};

// A count or a mass, to 11 bits.
struct Rough {
  static uint16_t of(int64_t exact) { return (std::bit_cast<uint32_t>(exact + 1.0F) - kOne) >> kDroppedBits; }
  static float value(uint16_t rough) { return std::bit_cast<float>(kOne + (rough << kDroppedBits)) - 1; }

  static constexpr uint32_t kOne = std::bit_cast<uint32_t>(1.0F);
  static constexpr int kDroppedBits = 13;
};

struct WindowTallies {
  Tally all;  // from the softmax's lowest() up
  Tally above;
  Tally through;  // above the window or in it
  int64_t floor_mass = 0;
};

struct SliceAnswer {
  // To an Opening. The sketch is Rough, has the Buckets that cover `weighty`, and weighs from their best.
  LogitRange weighty;
  std::vector<uint16_t> sketch;
  std::vector<RawLogit> likeliest;
  // To a Survey. The window's logits are listed by rising id, or if too many, tallied in its Buckets.
  std::optional<WindowTallies> tallies;
  std::vector<int32_t> listed;
  std::vector<Tally> buckets;

  std::optional<RawLogit> picked;
  std::optional<uint64_t> fine_mass;

  // Whether it is safe to use one that came over a link.
  bool is_sound(const SliceQuestion& question, IdRange ids) const;
};

// One row's logits for a range of ids.
class LogitSlice {
 public:
  // Steers `logits` in place, and keeps the view. It is padded as Logits are, and not empty.
  void begin(std::span<int32_t> logits, Token first, const std::optional<Steering>& steering);
  // Reuses the storage in `out`.
  void answer(const SamplingKernels& kernel, const SliceQuestion& question, SliceAnswer& out) const;

 private:
  void open(const SamplingKernels& kernel, const Opening& opening, SliceAnswer& out) const;
  void survey(const SamplingKernels& kernel, const Survey& survey, SliceAnswer& out) const;
  Logits raw() const { return raw_.empty() ? logits_ : raw_; }
  RawLogit raw_at(uint32_t place) const { return {first_ + place, raw()[place]}; }

  Logits logits_;
  Token first_ = 0;
  std::vector<int32_t> raw_;  // only if they are both steered and scored
};

}  // namespace moehub
