#pragma once

#include <span>
#include <vector>

#include "kernels/kernels.h"

namespace moehub {

// Lets threads share one row's long context. Version 4's is cut by chunks. The other arithmetics' can be cut
// only by heads, and each part then reads all the rows.
class AttentionParts {
 public:
  // The same work, in parts of about `most_scores` heads times positions where that can be. A prompt's rows
  // stay whole: they are many, and gain from going together. A step's few guessed rows do not. The result
  // lasts until the next call.
  std::span<const Attention> cut(std::span<const Attention> attentions, size_t most_scores);
  // Each is for Kernels::fold_chunks, once all parts are done.
  std::span<const Attention> to_fold() const { return to_fold_; }

 private:
  void cut_by_heads(const Attention& whole, size_t most_scores);
  void cut_by_chunks(const Attention& whole, size_t most_scores);

  std::vector<Attention> parts_;
  std::vector<Attention> to_fold_;
  std::vector<ChunkSums> sums_;
};

}  // namespace moehub
