#pragma once

// The single-machine reference: the arithmetic in plain loops, one stream at a time.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <variant>
#include <vector>

#include "base/parallel.h"
#include "base/request.h"
#include "base/result.h"
#include "base/wire.h"
#include "model/reference_steps.h"
#include "model/tensor_source.h"

namespace moehub {

class ReferenceWeights;

// Reads weights as they are first needed, keeps about `memory_limit` bytes of them, and reads the rest again
// at each use. Thread-safe: any number of streams may share one, and its `threads`. `source` must outlive it.
class ReferenceModel {
 public:
  static constexpr size_t kDefaultMemoryLimit = size_t{8} << 30;

  explicit ReferenceModel(const TensorSource& source, size_t memory_limit = kDefaultMemoryLimit,
                          unsigned threads = available_cores());
  ~ReferenceModel();

  const ModelConfig& config() const { return config_; }

 private:
  friend class ReferenceStream;

  ModelConfig config_;
  std::unique_ptr<ReferenceWeights> weights_;
  unsigned threads_;
  mutable std::atomic<unsigned> busy_streams_ = 0;
};

// One sequence. Feed the prompt, then alternate next_token() and feed(). For one thread at a time.
class ReferenceStream {
 public:
  explicit ReferenceStream(const ReferenceModel& model);

  // Fails on a token outside the vocabulary, past the context limit, or on unreadable weights; after that
  // last failure the stream is unusable.
  // One or more. Many at once have the same effect, but each weight is read only once for them all.
  Result<> feed(std::span<const Token> tokens);
  Result<> feed(Token token) { return feed({&token, 1}); }
  // The token for position length(), which is not fed. Needs length() > 0.
  Result<Token> next_token(const Sampling& sampling) const;
  Result<std::vector<int32_t>> logits() const;
  Result<std::vector<std::vector<int32_t>>> logits(std::span<const Bytes> hidden) const;

  uint32_t length() const { return length_; }
  // Of the last token fed: its compact hidden state after the last layer, and hidden_checksum() of that.
  ByteView hidden() const { return hidden_.back(); }
  uint64_t checksum() const;
  // For each token of the last feed().
  std::span<const Bytes> hidden_states() const { return hidden_; }

 private:
  using Steps = std::variant<StepsByBlocks, StepsByWholeRows>;

  const ReferenceModel* model_;
  Steps steps_;
  Rope rope_;
  uint32_t length_ = 0;
  std::vector<Bytes> hidden_;
};

}  // namespace moehub
