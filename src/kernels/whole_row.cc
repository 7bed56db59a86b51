#include "kernels/whole_row.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "kernels/cloned.h"
#include "kernels/weighing.h"

namespace moehub::whole_row {
namespace {

constexpr plain::Steps kWide(Arithmetic::kWide);

MOEHUB_CLONED Quantized divide(ValueView values, Step by) {
  const uint32_t step = by.mantissa << by.exponent;
  Quantized out{std::vector<int16_t>(values.size()), by};
  // Exact, and unlike integers, doubles divide in vectors. The offset makes truncation round down.
  constexpr int32_t kOffset = 1 << 15;
  const double raised = step * (kOffset + 0.5);
  for (size_t i = 0; i < values.size(); ++i)
    out.values[i] = static_cast<int32_t>((values[i] + raised) / step) - kOffset;
  return out;
}

template <typename Weight>
inline int32_t dot(const Weight* weights, const int16_t* values, size_t count) {
  int32_t sum = 0;
  for (size_t i = 0; i < count; ++i) sum += weights[i] * values[i];
  return sum;
}

// One output's weights at a time.
class FourBitRow {
 public:
  FourBitRow(std::span<const int8_t> codes, size_t inputs) : codes_(inputs), whole_(inputs) {
    for (size_t byte = 0; byte < pairs_.size(); ++byte) pairs_[byte] = {codes[byte & 15], codes[byte >> 4]};
  }

  __attribute__((always_inline)) void decode(const int8_t* nibbles, std::span<const int8_t> factors) {
    factors_ = factors;
    deepest_ = std::ranges::max(factors);
    for (size_t block = 0; block < factors.size(); ++block) {
      const size_t start = block * kFactorBlock;
      int16_t* const codes = &codes_[start];
      for (size_t i = 0; i < kFactorBlock / 2; ++i)
        std::memcpy(codes + 2 * i, &pairs_[static_cast<uint8_t>(nibbles[start / 2 + i])], sizeof pairs_[0]);
      const int16_t factor = factors[block] <= kLargestWholeFactor ? factors[block] : 0;
      for (size_t i = 0; i < kFactorBlock; ++i) whole_[start + i] = codes[i] * factor;
    }
  }

  __attribute__((always_inline)) int32_t times(const int16_t* values) const {
    // Rounding down after each halving is the same as rounding the exact sum down once.
    int32_t fractions = 0;
    for (int8_t factor = deepest_; factor > kLargestWholeFactor; --factor, fractions >>= 1) {
      for (size_t block = 0; block < factors_.size(); ++block) {
        const size_t start = block * kFactorBlock;
        if (factors_[block] == factor) fractions += dot(&codes_[start], values + start, kFactorBlock);
      }
    }
    return dot(whole_.data(), values, whole_.size()) + fractions;
  }

 private:
  std::array<std::array<int16_t, 2>, 256> pairs_;
  std::vector<int16_t> codes_;
  std::vector<int16_t> whole_;  // the weights, but 0 where the factor is a fraction
  std::span<const int8_t> factors_;
  int8_t deepest_ = 0;
};

inline int32_t rescale(int32_t sum, Step step, int32_t scale, int32_t bias) {
  const int64_t product = int64_t{sum} * step.mantissa * (scale & 0xffff);
  const int shift = (scale >> 16) - step.exponent;
  if (shift >= 0) return saturate(rounded(product, shift) + bias);
  // From 2^31 on, it saturates whatever the bias.
  return saturate((std::clamp<int64_t>(product, INT32_MIN, INT32_MAX) << std::min(-shift, 31)) + bias);
}

struct Chunk {
  std::vector<int16_t> keys;
  std::vector<int8_t> values;
  std::vector<Step> key_steps;
  std::vector<Step> value_steps;
};

MOEHUB_CLONED Chunk read_chunk(ByteView rows, HeadShape shape) {
  const size_t size = shape.size;
  const size_t count = rows.size() / shape.row_bytes();
  const int limit = shape.key_limit();
  Chunk chunk{std::vector<int16_t>(count * size), std::vector<int8_t>(count * size), {}, {}};
  for (size_t t = 0; t < count; ++t) {
    const auto* row = reinterpret_cast<const int8_t*>(&rows[t * shape.row_bytes()]);
    int16_t* const key = &chunk.keys[t * size];
    std::copy_n(row, size, key);
    // The clamp is for rows that came over a wire.
    for (size_t i = 0; shape.has_high_keys() && i < size; ++i)
      key[i] = std::clamp(key[i] + 256 * row[2 * size + 2 + i], -limit, limit);
    std::copy_n(row + size, size, &chunk.values[t * size]);
    chunk.key_steps.push_back(Step::numbered(row[2 * size]));
    chunk.value_steps.push_back(Step::numbered(row[2 * size + 1]));
  }
  return chunk;
}

MOEHUB_CLONED void add_chunk(const Chunk& chunk, HeadShape shape, const Quantized& query,
                             ChunkFolder& folder) {
  const size_t size = shape.size;
  const Scorer score(query.step, size, 2 * (shape.key_bits - 8));
  Values scores(chunk.key_steps.size());
  for (size_t t = 0; t < scores.size(); ++t)
    scores[t] = score(dot(&chunk.keys[t * size], query.values.data(), size), chunk.key_steps[t]);
  std::vector<int16_t> weights(scores.size());
  const ChunkTotal total = weigh_chunk(scores, chunk.value_steps.data(), weights.data());
  Values sums(size);
  for (size_t t = 0; t < scores.size(); ++t) {
    const int16_t weight = weights[t];
    const int8_t* const values = &chunk.values[t * size];
    for (size_t i = 0; i < size; ++i) sums[i] += weight * values[i];
  }
  folder.add(total, sums.data());
}

}  // namespace

void compact(ValueView residual, uint8_t* hidden) {
  for (size_t start = 0; start < residual.size(); start += kBlockSize) {
    const Bytes block = kWide.compact(residual.subspan(start, kBlockSize));
    std::copy_n(block.begin(), 2 * kBlockSize, hidden + 2 * start);
    hidden[2 * residual.size() + start / kBlockSize] = block[2 * kBlockSize];
  }
}

MOEHUB_CLONED Values expand(ByteView hidden) {
  Values residual(hidden.size() / (2 * kBlockSize + 1) * kBlockSize);
  const ByteView exponents = hidden.subspan(2 * residual.size());
  for (size_t i = 0; i < residual.size(); ++i) {
    residual[i] = static_cast<int16_t>(hidden[2 * i] | hidden[2 * i + 1] << 8)
                  << std::min<int>(exponents[i / kBlockSize], kWholeRowRanges.hidden_exponent_limit);
  }
  return residual;
}

MOEHUB_CLONED Values normalize(ValueView values, Norm norm) {
  const int cut = excess_bits(plain::largest_magnitude(values), kNormBits);
  uint64_t squares = 0;
  for (const int64_t value : values) squares += (value >> cut) * (value >> cut);
  const InverseRms inverse = inverse_rms(squares / values.size(), norm.epsilon, cut);
  Values out(values.size());
  for (size_t i = 0; i < out.size(); ++i)
    out[i] = saturate(round_shift(
        (int64_t{values[i] >> cut} * inverse.factor >> inverse.after) * norm.gains[i], kNormBits - 1));
  return out;
}

Values rotate(ValueView head, const Rotation& rotation) { return kWide.rotate(head, rotation); }

Values swiglu(ValueView gate_up, const Gating& gating) {
  const size_t width = gate_up.size() / 2;
  Values limited(gate_up.size());
  for (size_t i = 0; i < width; ++i) {
    limited[i] = std::min(gate_up[i], gating.gate_limit);
    limited[width + i] = std::clamp(gate_up[width + i], -gating.up_limit, gating.up_limit) + gating.up_offset;
  }
  return kWide.swiglu(limited);
}

MOEHUB_CLONED Quantized quantize_mixed(ValueView values, int32_t limit) {
  const int cut = excess_bits(plain::largest_magnitude(values), 30 - MixStages(values.size()).count());
  Values mixed(values.size());
  for (size_t i = 0; i < mixed.size(); ++i) mixed[i] = values[i] >> cut;
  mix(std::span(mixed));
  Quantized out = divide(mixed, Step::to_reach(plain::largest_magnitude(mixed), limit));
  out.step.exponent += cut;
  return out;
}

Quantized quantize(ValueView values, uint32_t outliers) {
  if (outliers == 0) return quantize_mixed(values, kByteLimit);
  Values sizes(values.size());
  std::ranges::transform(values, sizes.begin(), [](int32_t value) { return std::abs(value); });
  std::ranges::nth_element(sizes, sizes.begin() + outliers, std::greater());
  const Step for_bytes = Step::to_reach(sizes[outliers], kByteLimit);
  const Step for_outliers = Step::to_reach(plain::largest_magnitude(values), kOutlierLimit);
  return divide(values, std::ranges::max(for_bytes, for_outliers, {}, &Step::number));
}

void write_quantized(const Quantized& row, uint32_t outliers, int8_t* bytes) {
  TailWriter tail(std::ranges::copy(row.values, bytes).out, row.step, outliers);
  for (size_t i = 0; i < row.values.size(); ++i) tail.add(i, row.values[i]);
}

Quantized read_quantized(const int8_t* bytes, uint32_t width, uint32_t outliers) {
  const TailReader tail(bytes, width);
  Quantized row{{bytes, bytes + width}, tail.step()};
  for (uint32_t i = 0; i < outliers; ++i) row.values[tail.outlier(i).first] += tail.outlier(i).second;
  return row;
}

MOEHUB_CLONED void multiply(const MatrixView& matrix, std::span<const Quantized> inputs, OutputKind output,
                            int32_t* out, size_t out_stride) {
  const size_t outputs = matrix.scales.size();
  const size_t row_bytes = matrix.weights.size() / outputs;
  const size_t blocks = matrix.factors.size() / outputs;
  const int32_t limit = output == OutputKind::kLogits ? kLogitLimit : kWholeRowRanges.value_limit;
  std::optional<FourBitRow> four_bits;
  if (blocks > 0) four_bits.emplace(matrix.codes, blocks * kFactorBlock);
  for (size_t row = 0; row < outputs; ++row) {
    const int8_t* const weights = &matrix.weights[row * row_bytes];
    if (four_bits) four_bits->decode(weights, matrix.factors.subspan(row * blocks, blocks));
    for (size_t i = 0; i < inputs.size(); ++i) {
      const int16_t* const values = inputs[i].values.data();
      const int32_t sum = four_bits ? four_bits->times(values) : dot(weights, values, row_bytes);
      out[i * out_stride + row] =
          std::clamp(rescale(sum, inputs[i].step, matrix.scales[row], matrix.biases[row]), -limit, limit);
    }
  }
  Bytes hidden(output == OutputKind::kExpert ? 2 * outputs + block_count(outputs) : 0);
  for (size_t i = 0; output == OutputKind::kExpert && i < inputs.size(); ++i) {
    compact({out + i * out_stride, outputs}, hidden.data());
    std::ranges::copy(expand(hidden), out + i * out_stride);
  }
}

void make_cache_row(ValueView key, ValueView value, HeadShape shape, uint8_t* row) {
  const Quantized keys = quantize_mixed(key, shape.key_limit());
  const Quantized values = quantize(value);
  row = std::ranges::copy(keys.values, row).out;
  row = std::ranges::copy(values.values, row).out;
  *row++ = keys.step.number();
  *row++ = values.step.number();
  if (shape.has_high_keys()) std::ranges::transform(keys.values, row, high_byte);
}

Values attend(ValueView queries, ValueView sinks, HeadShape shape, uint32_t first, uint32_t last,
              const CacheRows& rows) {
  std::vector<std::pair<Quantized, ChunkFolder>> heads;
  heads.reserve(sinks.size());
  for (size_t head = 0; head < sinks.size(); ++head) {
    heads.emplace_back(quantize_mixed(queries.subspan(head * shape.size, shape.size), shape.key_limit()),
                       ChunkFolder(shape.size, sinks[head]));
  }
  for (uint32_t start = first / kChunkRows * kChunkRows; start <= last; start += kChunkRows) {
    const Chunk chunk =
        read_chunk(rows(std::max(start, first), std::min(start + kChunkRows, last + 1)), shape);
    for (auto& [query, folder] : heads) add_chunk(chunk, shape, query, folder);
  }
  Values out(queries.size());
  for (size_t head = 0; head < heads.size(); ++head) heads[head].second.write(&out[head * shape.size]);
  return out;
}

}  // namespace moehub::whole_row
