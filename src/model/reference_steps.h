#pragma once

// The steps of a token in the reference, for one model: the same calls in each kind of arithmetic.

#include <cstdint>
#include <vector>

#include "kernels/latent.h"
#include "kernels/plain.h"
#include "kernels/whole_row.h"
#include "model/hidden.h"
#include "model/tensors.h"

namespace moehub {

// Versions 1 to 3.
class StepsByBlocks {
 public:
  using Values = plain::Values;
  using ValueView = plain::ValueView;
  using Quantized = plain::Quantized;

  // `config` must outlive it.
  explicit StepsByBlocks(const ModelConfig& config)
      : config_(&config), steps_(config.arithmetic), histories_(size_t{config.layers} * config.kv_heads) {}

  Bytes compact(ValueView residual) const { return steps_.compact(residual); }
  Values expand(ByteView hidden) const { return steps_.expand(hidden); }
  Values normalize(ValueView values, const int32_t* gains) const {
    return steps_.normalize(values, {gains, config_->norm_epsilon});
  }
  Quantized quantize(ValueView values, uint32_t /*outliers*/ = 0) const { return steps_.quantize(values); }
  Quantized quantize_attended(ValueView values) const {
    return steps_.quantize(values, {.already_mixed = true});
  }
  // Each input's outputs, one after another.
  Values multiply(const MatrixView& matrix, std::span<const Quantized> inputs, OutputKind output) const {
    Values out;
    for (const Quantized& input : inputs) {
      const Values row = steps_.multiply(matrix.weights, matrix.scales, input, output == OutputKind::kLogits);
      out.insert(out.end(), row.begin(), row.end());
    }
    return out;
  }
  Values rotate(ValueView head, const Rotation& rotation) const { return steps_.rotate(head, rotation); }
  Values swiglu(ValueView gate_up) const { return steps_.swiglu(gate_up); }

  // `head` counts the KV heads of all layers.
  void remember(size_t head, ValueView key, ValueView value) {
    histories_[head].append(steps_.quantize_head(key), steps_.quantize_head(value));
  }
  Values attend(size_t head, ValueView query, uint32_t first, uint32_t last, const int32_t* /*sink*/) const {
    return steps_.attend(steps_.quantize_head(query), histories_[head], first,
                         config_->dithers_attention_over(last - first + 1), last + 1);
  }

 private:
  const ModelConfig* config_;
  plain::Steps steps_;
  std::vector<plain::History> histories_;
};

// Version 4.
class StepsByWholeRows {
 public:
  using Values = plain::Values;
  using ValueView = plain::ValueView;
  using Quantized = whole_row::Quantized;

  explicit StepsByWholeRows(const ModelConfig& config)
      : config_(&config),
        shape_(head_shape(config)),
        histories_(size_t{config.layers} * config.kv_heads),
        latent_histories_(config.layers) {}

  Bytes compact(ValueView residual) const {
    Bytes hidden(hidden_bytes(*config_));
    whole_row::compact(residual, hidden.data());
    return hidden;
  }
  Values expand(ByteView hidden) const { return whole_row::expand(hidden); }
  Values normalize(ValueView values, const int32_t* gains) const {
    return whole_row::normalize(values, {gains, config_->norm_epsilon});
  }
  Quantized quantize(ValueView values, uint32_t outliers = 0) const {
    return whole_row::quantize(values, outliers);
  }
  Quantized quantize_attended(ValueView values) const { return quantize(values); }
  Values multiply(const MatrixView& matrix, std::span<const Quantized> inputs, OutputKind output) const {
    Values out(inputs.size() * matrix.scales.size());
    whole_row::multiply(matrix, inputs, output, out.data(), matrix.scales.size());
    return out;
  }
  Values rotate(ValueView head, const Rotation& rotation) const { return whole_row::rotate(head, rotation); }
  Values swiglu(ValueView gate_up) const { return whole_row::swiglu(gate_up, config_->gating); }

  void remember(size_t head, ValueView key, ValueView value) {
    Bytes& rows = histories_[head];
    rows.resize(rows.size() + shape_.row_bytes());
    whole_row::make_cache_row(key, value, shape_, &rows[rows.size() - shape_.row_bytes()]);
  }
  Values attend(size_t head, ValueView query, uint32_t first, uint32_t last, const int32_t* sink) const {
    return whole_row::attend(query, {sink, 1}, shape_, first, last, [&](uint32_t from, uint32_t to) {
      return ByteView(histories_[head]).subspan(from * shape_.row_bytes(), (to - from) * shape_.row_bytes());
    });
  }
  std::vector<latent::Position>& latent_history(uint32_t layer) { return latent_histories_[layer]; }

 private:
  const ModelConfig* config_;
  HeadShape shape_;
  std::vector<Bytes> histories_;
  std::vector<std::vector<latent::Position>> latent_histories_;
};

}  // namespace moehub
