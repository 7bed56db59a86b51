#include "model/reference_weights.h"

namespace moehub {
namespace {

// Reads tensors until one fails.
struct TensorReader {
  const TensorSource& source;
  Result<> outcome;
  size_t bytes = 0;

  Matrix operator()(const MatrixSpec& spec) {
    Matrix matrix;
    if (outcome && spec.outputs > 0) outcome = read_matrix(source, spec, matrix);
    bytes += matrix.bytes();
    return matrix;
  }
  Vector operator()(const TensorSpec& spec) {
    Vector vector;
    if (outcome) outcome = read_vector(source, spec, vector);
    return vector;
  }
  template <typename Spec>
  auto operator()(const std::optional<Spec>& spec) {
    return spec ? std::optional((*this)(*spec)) : std::nullopt;
  }
  ReferenceWeights::Expert operator()(const ExpertSpec& spec) {
    return {(*this)(spec.gate_up), (*this)(spec.down)};
  }
  ReferenceWeights::Latent operator()(const LatentSpec& spec) {
    TensorReader& read = *this;
    return {read(spec.query_norm), read(spec.latent_norm), read(spec.index_norm), read(spec.index_bias),
            read(spec.queries),    read(spec.fold),        read(spec.unfold)};
  }
  Embedding embedding() {
    Result<Embedding> read = Embedding::read(source);
    if (!read) outcome = tl::unexpected(read.error());
    bytes += read ? read->bytes() : 0;
    return std::move(read).value_or(Embedding());
  }
};

}  // namespace

ReferenceWeights::ReferenceWeights(const TensorSource& source, size_t memory_limit)
    : source_(source),
      memory_limit_(memory_limit),
      layers_(source.config().layers),
      experts_(size_t{source.config().layers} * source.config().experts) {}

template <typename Part>
ReferenceWeights::Loan<Part> ReferenceWeights::borrow(Slot<Part>& slot, const auto& read_part) {
  // A kept part is lent without a reference count, on which every thread would otherwise contend.
  if (const Part* kept = slot.kept.load()) return std::shared_ptr<const Part>(std::shared_ptr<void>(), kept);
  TensorReader read{source_, {}};
  auto part = std::make_shared<const Part>(read_part(read));
  if (!read.outcome) return tl::unexpected(read.outcome.error());
  const Part* empty = nullptr;
  if (kept_bytes_ + read.bytes <= memory_limit_ && slot.kept.compare_exchange_strong(empty, part.get())) {
    kept_bytes_ += read.bytes;
    slot.owner = part;
  }
  return part;
}

ReferenceWeights::Loan<ReferenceWeights::Head> ReferenceWeights::head() {
  return borrow(head_, [&](TensorReader& read) {
    const HeadSpec spec = head_spec(source_.config());
    return Head{read.embedding(), read(spec.norm), read(spec.output)};
  });
}

ReferenceWeights::Loan<ReferenceWeights::Layer> ReferenceWeights::layer(uint32_t layer) {
  return borrow(layers_[layer], [&](TensorReader& read) {
    const LayerSpec spec = layer_spec(source_.config(), layer);
    return Layer{read(spec.attention_norm), read(spec.qkv),    read(spec.head_norms),
                 read(spec.sinks),          read(spec.latent), read(spec.attention_output),
                 read(spec.expert_norm),    read(spec.router), read(spec.preferences),
                 read(spec.shared)};
  });
}

ReferenceWeights::Loan<ReferenceWeights::Expert> ReferenceWeights::expert(uint32_t layer, uint32_t expert) {
  return borrow(experts_[layer * source_.config().experts + expert],
                [&](TensorReader& read) { return read(expert_spec(source_.config(), layer, expert)); });
}

}  // namespace moehub
