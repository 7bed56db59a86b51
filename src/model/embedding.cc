#include "model/embedding.h"

#include "kernels/plain.h"

namespace moehub {

Result<Embedding> Embedding::read(const TensorSource& source) {
  const MatrixSpec spec = head_spec(source.config()).embedding;
  Embedding embedding;
  embedding.arithmetic_ = source.config().arithmetic;
  embedding.width_ = spec.inputs;
  const auto read_compact = [&] {
    return read_values(source, compact_values_of(spec), embedding.values_, embedding.compact_parity_)
        .and_then([&] {
          return read_values(source, compact_exponents_of(spec), embedding.exponents_,
                             embedding.compact_parity_);
        });
  };
  const Result<> outcome =
      source.config().is_whole_row() ? read_compact() : read_matrix(source, spec, embedding.matrix_);
  if (!outcome) return tl::unexpected(outcome.error());
  return embedding;
}

Bytes Embedding::hidden(Token token) const {
  const auto row_of = [&](const auto& all, size_t width) {
    return std::span(all).subspan(token * width, width);
  };
  if (arithmetic_ != Arithmetic::kWholeRow)
    return plain::Steps(arithmetic_).embed(row_of(matrix_.weights, width_), matrix_.scales[token]);
  Bytes hidden(compact_bytes(arithmetic_, width_));
  std::ranges::copy(row_of(exponents_, block_count(width_)),
                    std::ranges::copy(row_of(values_, 2 * size_t{width_}), hidden.begin()).out);
  return hidden;
}

bool Embedding::is_intact() const {
  return matrix_.view().present_parity() == matrix_.parity &&
         byte_parity(parity_of(values_) ^ parity_of(exponents_)) == compact_parity_;
}

}  // namespace moehub
