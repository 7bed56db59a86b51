#pragma once

// What an expert server makes of a row. As a rule that is the weighted sum of the experts that it was asked
// for. In version 4 a single expert's output takes half of a sum's bytes, so it may travel as it is, and be
// weighted where it arrives. A partial's length tells the two forms apart.

#include <cstdint>
#include <span>
#include <vector>

#include "model/hidden.h"

namespace moehub {

struct ExpertChoice {
  uint32_t row = 0;
  Choice choice;
};

struct Partial {
  uint32_t row = 0;
  ByteView bytes;
  uint16_t weight = 0;  // that a single output is still to be given
};

// Both ends of a call must agree on it.
class PartialSizes {
 public:
  PartialSizes(const ModelConfig& config, bool with_single_outputs)
      : sum_(partial_bytes(config)),
        single_(with_single_outputs && config.arithmetic == Arithmetic::kWholeRow ? hidden_bytes(config)
                                                                                  : sum_) {}

  // Of a row for which a server has so many choices.
  size_t bytes(size_t choices) const { return choices == 1 ? single_ : sum_; }
  bool is_single_output(size_t choices) const { return bytes(choices) != sum_; }
  // Cuts the reply to `visits`, which are by ascending row, into a partial for each row. False if its length
  // is wrong.
  [[nodiscard]] bool split(ByteView reply, std::span<const ExpertChoice> visits,
                           std::vector<Partial>& partials) const;

 private:
  size_t sum_;
  size_t single_;
};

// For a single output, `total` must have been given the whole weight.
void store_partial(const ModelConfig& config, const int32_t* total, std::span<uint8_t> partial);
void add_partial_to(const ModelConfig& config, const Partial& partial, int32_t* total);

}  // namespace moehub
