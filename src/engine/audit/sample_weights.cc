#include "engine/audit/sample_weights.h"

#include <spdlog/spdlog.h>

#include "model/hidden.h"

namespace moehub {
namespace {

template <typename T>
std::optional<T> or_complain(Result<T> loaded) {
  if (loaded) return std::move(*loaded);
  spdlog::warn("cannot give a third opinion in an audit: {}", loaded.error().message);
  return std::nullopt;
}

}  // namespace

const LayerWeights* SampleWeights::layer(uint32_t layer) {
  for (const auto& part : parts) {
    const auto held = std::ranges::find(part->layers, layer, &LayerWeights::layer);
    if (held != part->layers.end()) return &*held;
  }
  if (source && layer < source->config().layers) layer_ = or_complain(LayerWeights::load(*source, layer));
  return layer_ ? &*layer_ : nullptr;
}

const ExpertWeights* SampleWeights::expert(uint32_t layer, uint32_t expert) {
  const auto has_it = [&](const ExpertWeights& it) { return it.layer() == layer && it.holds(expert); };
  for (const auto& part : parts) {
    if (const auto held = std::ranges::find_if(part->experts, has_it); held != part->experts.end())
      return &*held;
  }
  if (const auto read = std::ranges::find_if(experts_, has_it); read != experts_.end()) return &*read;
  if (!source || layer >= source->config().layers || expert >= source->config().experts) return nullptr;
  std::optional<ExpertWeights> read = or_complain(ExpertWeights::load(*source, layer, expert, 1));
  return read ? &experts_.emplace_back(std::move(*read)) : nullptr;
}

const HeadShare* SampleWeights::head_share(IdRange ids) {
  for (const auto& part : parts) {
    if (part->head.ids().contains(ids)) return &part->head;
  }
  if (source && IdRange{0, source->config().vocabulary}.contains(ids))
    share_ = or_complain(HeadShare::load(*source, ids));
  return share_ ? &*share_ : nullptr;
}

const OutputHead* SampleWeights::head(bool with_matrix, bool is_split) {
  if (hub && !(with_matrix && is_split)) return hub;
  for (const auto& part : parts) {
    if (part->drawing) return &part->drawing->head;
  }
  if (!source) return nullptr;
  const IdRange ids{0, with_matrix ? source->config().vocabulary : 0};
  head_ = or_complain(HeadShare::load(*source, ids).and_then([this](const HeadShare& share) {
    return OutputHead::load(*source, share);
  }));
  return head_ ? &*head_ : nullptr;
}

std::optional<Bytes> SampleWeights::embedding(const ModelConfig& config, Token token) const {
  if (token >= config.vocabulary) return std::nullopt;
  Bytes hidden(hidden_bytes(config));
  if (hub) {
    hub->embed(token, hidden.data());
    return hidden;
  }
  for (const auto& part : parts) {
    if (part->drawing && part->drawing->embedding.embed(token, hidden)) return hidden;
  }
  const std::optional<Embedding> read = source ? or_complain(Embedding::read(*source)) : std::nullopt;
  return read ? std::optional(read->hidden(token)) : std::nullopt;
}

}  // namespace moehub
