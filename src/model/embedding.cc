#include "model/embedding.h"

#include "base/flipped_bit.h"
#include "kernels/plain.h"

namespace moehub {
namespace {

void report_flipped_row() { report_flipped_bit("the embedding"); }

auto row_of(const auto& all, Token token, size_t width) {
  return std::span(all).subspan(token * width, width);
}

}  // namespace

Result<Embedding> Embedding::read(const TensorSource& source) {
  const MatrixSpec spec = head_spec(source.config()).embedding;
  Embedding embedding;
  embedding.arithmetic_ = source.config().arithmetic;
  embedding.width_ = spec.inputs;
  uint8_t unexplained = 0;
  const auto read_compact = [&] {
    return read_values(source, compact_values_of(spec), embedding.values_, unexplained).and_then([&] {
      return read_values(source, compact_exponents_of(spec), embedding.exponents_, unexplained);
    });
  };
  const Result<> outcome =
      source.config().is_whole_row() ? read_compact() : read_matrix(source, spec, embedding.matrix_);
  if (!outcome) return tl::unexpected(outcome.error());
  // The rows' parities must make up the one that was verified.
  unexplained ^= embedding.matrix_.parity;
  for (Token token = 0; token < spec.outputs; ++token)
    unexplained ^= embedding.parities_.emplace_back(embedding.present_parity(token));
  if (unexplained != 0) report_flipped_row();
  return embedding;
}

Bytes Embedding::hidden(Token token) const {
  Bytes hidden;
  if (arithmetic_ == Arithmetic::kWholeRow) {
    hidden.resize(compact_bytes(arithmetic_, width_));
    std::ranges::copy(row_of(exponents_, token, block_count(width_)),
                      std::ranges::copy(row_of(values_, token, 2 * size_t{width_}), hidden.begin()).out);
  } else {
    hidden = plain::Steps(arithmetic_).embed(row_of(matrix_.weights, token, width_), matrix_.scales[token]);
  }
  if (present_parity(token) != parities_[token]) report_flipped_row();
  return hidden;
}

uint8_t Embedding::present_parity(Token token) const {
  if (arithmetic_ != Arithmetic::kWholeRow)
    return byte_parity(parity_of(row_of(matrix_.weights, token, width_)) ^ matrix_.scales[token]);
  return byte_parity(parity_of(row_of(values_, token, 2 * size_t{width_})) ^
                     parity_of(row_of(exponents_, token, block_count(width_))));
}

}  // namespace moehub
