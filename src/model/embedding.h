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

  // The compact hidden state with which `token` enters the first layer.
  Bytes hidden(Token token) const;
  // Whether it is still what was read.
  bool is_intact() const;
  size_t bytes() const { return matrix_.bytes() + values_.size() + exponents_.size(); }

 private:
  Arithmetic arithmetic_ = Arithmetic::kNarrow;
  uint32_t width_ = 0;
  Matrix matrix_;
  // Version 4 stores the compact states themselves.
  Bytes values_;
  Bytes exponents_;
  uint8_t compact_parity_ = 0;
};

}  // namespace moehub
