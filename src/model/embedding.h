#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "base/wire.h"
#include "model/tensors.h"

namespace moehub {

// A model's embedding as it is stored.
class Embedding {
 public:
  static Result<Embedding> read(const TensorSource& source);

  // The compact hidden state with which `token` enters the first layer. Reports a flipped bit in its row.
  Bytes hidden(Token token) const;
  size_t bytes() const { return matrix_.bytes() + values_.size() + exponents_.size(); }

 private:
  uint8_t present_parity(Token token) const;

  Arithmetic arithmetic_ = Arithmetic::kNarrow;
  uint32_t width_ = 0;
  Matrix matrix_;
  // Version 4 stores the compact states themselves.
  Bytes values_;
  Bytes exponents_;
  Bytes parities_;  // by token
};

// An embedding that stays in its source, so that it takes none of the process's memory. Thread-safe.
class StoredEmbedding {
 public:
  // Blocks, and meanwhile takes the memory of the whole embedding.
  static Result<StoredEmbedding> open(const TensorSource& source);

  // Writes the token's compact hidden state. False if its row is not at hand, or has changed since open().
  bool embed(Token token, std::span<uint8_t> hidden) const;

 private:
  bool read_row(Token token, std::span<uint8_t> hidden) const;

  Arithmetic arithmetic_ = Arithmetic::kNarrow;
  uint32_t width_ = 0;
  QuickRead values_;
  QuickRead scales_;                 // in version 4, the exponents
  std::vector<uint32_t> checksums_;  // of each token's compact hidden state
};

}  // namespace moehub
