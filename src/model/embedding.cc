#include "model/embedding.h"

#include <mutex>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/flipped_bit.h"
#include "kernels/plain.h"
#include "model/hidden.h"

namespace moehub {
namespace {

void report_flipped_row() { report_flipped_bit("the embedding"); }

auto row_of(const auto& all, Token token, size_t width) {
  return std::span(all).subspan(token * width, width);
}

template <typename T>
bool read_into(const QuickRead& read, uint64_t row, std::span<T> out) {
  return read && read(row * out.size_bytes(), {reinterpret_cast<uint8_t*>(out.data()), out.size_bytes()});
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

Result<StoredEmbedding> StoredEmbedding::open(const TensorSource& source) {
  return Embedding::read(source).map([&](const Embedding& whole) {
    const ModelConfig& config = source.config();
    const MatrixSpec spec = head_spec(config).embedding;
    StoredEmbedding stored;
    stored.arithmetic_ = config.arithmetic;
    stored.width_ = config.hidden;
    stored.values_ = source.quick_read(config.is_whole_row() ? compact_values_of(spec) : spec.weight());
    stored.scales_ = source.quick_read(config.is_whole_row() ? compact_exponents_of(spec) : spec.scale());
    for (Token token = 0; token < config.vocabulary; ++token)
      stored.checksums_.push_back(hidden_checksum(whole.hidden(token)));
    check_tables();
    return stored;
  });
}

bool StoredEmbedding::embed(Token token, std::span<uint8_t> hidden) const {
  MOEHUB_CHECK(token < checksums_.size() && hidden.size() == compact_bytes(arithmetic_, width_));
  if (!read_row(token, hidden)) return false;
  if (static_cast<uint32_t>(hidden_checksum(hidden)) == checksums_[token]) return true;
  static std::once_flag warned;
  std::call_once(warned, [] {
    spdlog::warn(
        "a row of the embedding has changed since it was loaded, so the hubs' copy is used: check "
        "head.safetensors, and test this machine's memory");
  });
  return false;
}

bool StoredEmbedding::read_row(Token token, std::span<uint8_t> hidden) const {
  if (arithmetic_ == Arithmetic::kWholeRow) {
    // Both are asked for, so that a disk can fetch them together.
    const bool has_values = read_into(values_, token, hidden.first(2 * size_t{width_}));
    return read_into(scales_, token, hidden.subspan(2 * size_t{width_})) && has_values;
  }
  std::vector<int8_t> weights(width_);
  int16_t scale = 0;
  const bool has_weights = read_into(values_, token, std::span(weights));
  if (!read_into(scales_, token, std::span<int16_t>(&scale, 1)) || !has_weights) return false;
  const Ranges& ranges = ranges_of(arithmetic_);
  const int32_t safe_scale = std::clamp<int32_t>(scale, ranges.least_scale, ranges.scale_limit);
  std::ranges::copy(plain::Steps(arithmetic_).embed(weights, safe_scale), hidden.begin());
  return true;
}

}  // namespace moehub
