#pragma once

// The single-machine reference: the arithmetic in plain loops, one token of one stream at a time.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <variant>
#include <vector>

#include "base/request.h"
#include "base/result.h"
#include "base/wire.h"
#include "model/reference_steps.h"
#include "model/tensor_source.h"

namespace moehub {

class ReferenceWeights;

// Reads weights as they are first needed, keeps about `memory_limit` bytes of them, and reads the rest again
// at each use. Thread-safe: any number of streams may share one. `source` must outlive it.
class ReferenceModel {
 public:
  static constexpr size_t kDefaultMemoryLimit = size_t{8} << 30;

  explicit ReferenceModel(const TensorSource& source, size_t memory_limit = kDefaultMemoryLimit);
  ~ReferenceModel();

  const ModelConfig& config() const { return config_; }

 private:
  friend class ReferenceStream;

  ModelConfig config_;
  std::unique_ptr<ReferenceWeights> weights_;
};

// One sequence. Feed the prompt, then alternate next_token() and feed(). For one thread at a time.
class ReferenceStream {
 public:
  explicit ReferenceStream(const ReferenceModel& model);

  // Fails on a token outside the vocabulary, past the context limit, or on unreadable weights; after that
  // last failure the stream is unusable.
  Result<> feed(Token token);
  // The token for position length(), which is not fed. Needs length() > 0.
  Result<Token> next_token(const Sampling& sampling) const;
  Result<std::vector<int32_t>> logits() const;

  uint32_t length() const { return length_; }
  // Of the last token fed: its compact hidden state after the last layer, and hidden_checksum() of that.
  ByteView hidden() const { return hidden_; }
  uint64_t checksum() const;

 private:
  using Steps = std::variant<StepsByBlocks, StepsByWholeRows>;

  const ReferenceModel* model_;
  Steps steps_;
  Rope rope_;
  uint32_t length_ = 0;
  Bytes hidden_;
};

}  // namespace moehub
