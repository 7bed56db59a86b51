#include "model/weights.h"

#include <cstring>
#include <utility>

#include <fmt/format.h>

#include "base/check.h"
#include "base/flipped_bit.h"
#include "base/parallel.h"
#include "base/wiping.h"
#include "kernels/parallel_kernels.h"
#include "model/embedding.h"
#include "model/hidden.h"
#include "model/tensors.h"

namespace moehub {
namespace {

size_t packed_bytes(const MatrixSpec& spec) {
  return PackedMatrix::bytes_for(spec.outputs, spec.inputs, spec.form);
}
size_t packed_bytes(TensorSpec vector) {
  vector.type = TensorType::kInt32;
  return round_up(tensor_bytes(vector), kCacheLine);
}
size_t packed_bytes(const ExpertSpec& spec) { return packed_bytes(spec.gate_up) + packed_bytes(spec.down); }
size_t packed_bytes(const LatentSpec& spec);
template <typename Spec>
size_t packed_bytes(const std::optional<Spec>& spec) {
  return spec ? packed_bytes(*spec) : 0;
}

size_t packed_bytes(const LatentSpec& spec) {
  return packed_bytes(spec.query_norm) + packed_bytes(spec.latent_norm) + packed_bytes(spec.index_norm) +
         packed_bytes(spec.index_bias) + packed_bytes(spec.queries) + packed_bytes(spec.fold) +
         packed_bytes(spec.unfold);
}

size_t packed_bytes(const LayerSpec& spec) {
  return packed_bytes(spec.attention_norm) + packed_bytes(spec.qkv) + packed_bytes(spec.head_norms) +
         packed_bytes(spec.sinks) + packed_bytes(spec.latent) + packed_bytes(spec.attention_output) +
         packed_bytes(spec.expert_norm) + packed_bytes(spec.router) + packed_bytes(spec.preferences) +
         packed_bytes(spec.shared);
}

void clear_rows(Matrix& matrix) {
  matrix.weights.clear();
  matrix.scales.clear();
  matrix.biases.clear();
  matrix.factors.clear();
}

void append(const MatrixView& rows, Matrix& to) {
  to.weights.insert(to.weights.end(), rows.weights.begin(), rows.weights.end());
  to.scales.insert(to.scales.end(), rows.scales.begin(), rows.scales.end());
  to.biases.insert(to.biases.end(), rows.biases.begin(), rows.biases.end());
  to.factors.insert(to.factors.end(), rows.factors.begin(), rows.factors.end());
}

// Packs tensors one after another, in the order of their use, until one fails to load.
class Packer {
 public:
  Packer(const TensorSource& source, uint8_t* storage) : source_(source), next_(storage) {}

  PackedMatrix add(const MatrixSpec& spec) {
    if (outcome_) outcome_ = read_matrix(source_, spec, matrix_);
    if (!outcome_) return {};
    return PackedMatrix::pack(matrix_.view(), take(packed_bytes(spec)), spec.name);
  }
  PackedVector add(const TensorSpec& spec) {
    Vector vector;
    if (outcome_) outcome_ = read_vector(source_, spec, vector);
    if (!outcome_) return {};
    auto* const first = reinterpret_cast<int32_t*>(take(packed_bytes(spec)));
    return {{first, std::ranges::copy(vector.values, first).out}, vector.parity};
  }
  Expert add(const ExpertSpec& spec) { return {add_gate_up(spec.gate_up), add(spec.down)}; }
  // Empty if the layer has none.
  template <typename Spec>
  auto add(const std::optional<Spec>& spec) {
    return spec ? add(*spec) : decltype(add(*spec))();
  }
  LatentWeights add(const LatentSpec& spec) {
    return {add(spec.query_norm), add(spec.latent_norm), add(spec.index_norm), add(spec.index_bias),
            add(spec.queries),    add(spec.fold),        add(spec.unfold)};
  }

  // Every token's compact hidden state, ready to copy. Its parity comes from a second computation, so that a
  // flip in the first cannot become part of it.
  void add_embedding() {
    outcome_ =
        outcome_.and_then([&] { return Embedding::read(source_); }).map([&](const Embedding& embedding) {
          for (Token token = 0; token < source_.config().vocabulary; ++token) {
            const Bytes hidden = embedding.hidden(token);
            std::ranges::copy(hidden, take(hidden.size()));
            *take(1) = byte_parity(parity_of(embedding.hidden(token)));
          }
          check_tables();
        });
  }

  Result<> finish() const {
    source_.config().check();
    return outcome_;
  }

 private:
  // A panel at a time, so that sorting its rows needs no trip to memory.
  PackedMatrix add_gate_up(const MatrixSpec& spec) {
    if (outcome_) outcome_ = read_matrix(source_, spec, matrix_);
    if (!outcome_) return {};
    const PackedMatrix packed{next_, spec.outputs, spec.inputs, spec.form};
    const uint32_t width = spec.outputs / 2;
    const uint32_t run = gates_in_a_run(spec.outputs);
    Matrix panel{.codes = matrix_.codes};
    uint8_t parity = 0;
    for (uint32_t first = 0; first < width; first += PackedMatrix::kPanelOutputs / 2) {
      clear_rows(panel);
      for (uint32_t gate = first; gate < std::min(first + PackedMatrix::kPanelOutputs / 2, width);
           gate += run) {
        append(matrix_.view().some_outputs(gate, run), panel);
        append(matrix_.view().some_outputs(width + gate, run), panel);
      }
      parity ^= panel.parity = panel.view().present_parity();
      PackedMatrix::pack(panel.view(), take(packed.slice(2 * first, PackedMatrix::kPanelOutputs).bytes()),
                         spec.name);
    }
    if (parity != matrix_.parity) report_flipped_bit(fmt::format("the weights of {}", spec.name));
    return packed;
  }

  uint8_t* take(size_t bytes) { return std::exchange(next_, next_ + bytes); }

  const TensorSource& source_;
  uint8_t* next_;
  Matrix matrix_;
  Result<> outcome_;
};

}  // namespace

size_t LayerWeights::bytes_for(const ModelConfig& config) {
  return packed_bytes(layer_spec(config, config.dense_layers));
}

size_t LayerWeights::bytes_for(const ModelConfig& config, uint32_t first_layer, uint32_t layer_count) {
  size_t bytes = 0;
  for (uint32_t layer = first_layer; layer < first_layer + layer_count; ++layer)
    bytes += packed_bytes(layer_spec(config, layer));
  return bytes;
}

Result<LayerWeights> LayerWeights::load(const TensorSource& source, uint32_t layer) {
  MOEHUB_CHECK(layer < source.config().layers);
  const LayerSpec spec = layer_spec(source.config(), layer);
  LayerWeights weights;
  weights.layer_ = layer;
  weights.memory_ = allocate_huge_pages(packed_bytes(spec));
  Packer packer(source, weights.memory_.get());
  weights.attention_gains_ = packer.add(spec.attention_norm);
  weights.qkv_ = packer.add(spec.qkv);
  weights.head_gains_ = packer.add(spec.head_norms);
  weights.sinks_ = packer.add(spec.sinks);
  weights.latent_ = packer.add(spec.latent);
  weights.attention_output_ = packer.add(spec.attention_output);
  weights.expert_gains_ = packer.add(spec.expert_norm);
  if (spec.router.outputs > 0) weights.router_ = packer.add(spec.router);
  weights.preferences_ = packer.add(spec.preferences);
  if (spec.shared) weights.shared_ = packer.add(*spec.shared);
  return packer.finish().map([&] { return weights; });
}

void LayerWeights::check_vectors() const {
  for (const PackedVector* vector :
       {&attention_gains_, &head_gains_, &sinks_, &latent_.query_gains, &latent_.latent_gains,
        &latent_.index_gains, &latent_.index_bias, &expert_gains_, &preferences_}) {
    if (!vector->values.empty() && !vector->is_intact())
      report_flipped_bit(fmt::format("the gains, sinks or preferences of layer {}", layer_));
  }
}

size_t ExpertWeights::bytes_for(const ModelConfig& config, uint32_t count) {
  return count * packed_bytes(expert_spec(config, 0, 0));
}

Result<ExpertWeights> ExpertWeights::load(const TensorSource& source, uint32_t layer, uint32_t first_expert,
                                          uint32_t count, unsigned threads) {
  const ModelConfig& config = source.config();
  MOEHUB_CHECK(layer < config.layers && uint64_t{first_expert} + count <= config.experts);
  ExpertWeights weights;
  weights.layer_ = layer;
  weights.first_expert_ = first_expert;
  weights.count_ = count;
  if (config.is_dense(layer)) return weights;
  weights.stride_ = bytes_for(config, 1);
  weights.memory_ = allocate_huge_pages(count * weights.stride_);
  const auto load_run = [&](size_t run) {
    const uint32_t first = count * run / threads;
    Packer packer(source, weights.memory_.get() + first * weights.stride_);
    for (uint32_t index = first; index < count * (run + 1) / threads; ++index) {
      const Expert expert = packer.add(expert_spec(config, layer, first_expert + index));
      if (index == 0) weights.first_ = expert;
    }
    return packer.finish();
  };
  return run_in_parallel(threads, load_run, threads).map([&] { return weights; });
}

size_t HeadWeights::bytes_for(const ModelConfig& config, bool is_split) {
  return packed_bytes(head_spec(config).norm) + config.vocabulary * (hidden_bytes(config) + 1) +
         HeadShare::bytes_for(config, {0, is_split ? 0 : config.vocabulary});
}

Result<HeadWeights> HeadWeights::load(const TensorSource& source, bool is_split) {
  const ModelConfig& config = source.config();
  return HeadShare::load(source, {0, is_split ? 0 : config.vocabulary})
      .and_then([&](const HeadShare& output) { return OutputHead::load(source, output); })
      .and_then([&](const OutputHead& output) {
        HeadWeights weights;
        static_cast<OutputHead&>(weights) = output;
        weights.embedded_ = allocate_huge_pages(config.vocabulary * (hidden_bytes(config) + 1));
        Packer packer(source, weights.embedded_.get());
        packer.add_embedding();
        return packer.finish().map([&] { return weights; });
      });
}

void HeadWeights::embed(Token token, uint8_t* hidden) const {
  MOEHUB_CHECK(token < vocabulary());
  const size_t bytes = hidden_bytes(config_);
  const uint8_t* const stored = embedded_.get() + token * (bytes + 1);
  std::memcpy(hidden, stored, bytes);
  // The token is a client's, and so stays out of the log.
  if (byte_parity(parity_of(hidden, bytes)) != stored[bytes]) report_flipped_bit("the embedding");
}

Result<OutputHead> OutputHead::load(const TensorSource& source, const HeadShare& output) {
  const TensorSpec norm = head_spec(source.config()).norm;
  OutputHead head;
  head.config_ = source.config();
  head.output_ = output;
  head.memory_ = allocate_huge_pages(packed_bytes(norm));
  Packer packer(source, head.memory_.get());
  head.gains_ = packer.add(norm);
  return packer.finish().map([&] { return head; });
}

void OutputHead::normalize(std::span<const ByteView> hidden, QuantizedRows& out) const {
  thread_local ThreadScratch<Rows<int32_t>> residuals;
  const uint32_t width = config_.hidden;
  residuals.reshape(hidden.size(), width);
  out.reshape(hidden.size(), width);
  for (size_t row = 0; row < hidden.size(); ++row) {
    MOEHUB_CHECK(hidden[row].size() == hidden_bytes(config_));
    kernel().expand(hidden[row].data(), width, residuals[row]);
  }
  kernel().normalize(residuals.view(0, hidden.size()), {gains_.data(), config_.norm_epsilon}, width,
                     out.data());
  if (!gains_.is_intact()) report_flipped_bit("the gains of final_norm");
  config_.check();
}

void OutputHead::logits(std::span<const ByteView> hidden, Rows<int32_t>& out, ThreadPool* pool) const {
  const IdRange ids = output_.ids();
  MOEHUB_CHECK(ids.count == vocabulary());
  thread_local ThreadScratch<QuantizedRows> inputs;
  normalize(hidden, inputs);
  out.reshape(hidden.size(), logit_row_width(ids));
  const Product product{output_.rows(ids), inputs.data(),      hidden.size(), out[0],
                        out.width(),       OutputKind::kLogits};
  multiply_all(kernel(), {&product, 1}, pool);
}

}  // namespace moehub
