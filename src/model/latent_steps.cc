#include "model/latent_steps.h"

#include <algorithm>

namespace moehub {

using latent::kIndexSize;
using latent::Values;
using latent::ValueView;

LatentSteps::LatentSteps(const ModelConfig& config, uint32_t position) : config_(config) {
  Rotation of_queries;  // the same, in version 4
  for (uint32_t first = 0; first < config.head_size; first += kHeadSizeLimit)
    config.rope(first).at(position, of_queries, rotations_.emplace_back());
}

Values LatentSteps::rotate(ValueView vector) const {
  Values out(vector.begin(), vector.end());
  for (uint32_t first = 0; first < config_.head_size; first += kHeadSizeLimit) {
    const ValueView part = vector.subspan(first, std::min(config_.head_size - first, kHeadSizeLimit));
    std::ranges::copy(whole_row::rotate(part, rotations_[first / kHeadSizeLimit]), &out[first]);
  }
  return out;
}

latent::Position LatentSteps::remembered(const int32_t* latents, const LatentGains& gains) const {
  const ValueView cached(latents + config_.latent.query, config_.latent.cached);
  const ValueView turning(std::to_address(cached.end()), config_.head_size);
  latent::Position position{
      whole_row::quantize(whole_row::normalize(cached, {gains.latent, config_.norm_epsilon})),
      whole_row::quantize_mixed(rotate(turning), latent::kRotatedLimit)};
  if (gains.index_key == nullptr) return position;
  Values key = whole_row::normalize({std::to_address(turning.end()), kIndexSize},
                                    {gains.index_key, config_.norm_epsilon});
  for (size_t i = 0; i < kIndexSize; ++i) key[i] = whole_row::saturate(key[i] + gains.index_bias[i]);
  position.index_key = whole_row::quantize(rotate(key));
  return position;
}

latent::Quantized LatentSteps::rotated_query(const int32_t* queries, uint32_t head) const {
  const ValueView turning(queries + start_of_head(config_, head) + config_.latent.plain_key,
                          config_.head_size);
  return whole_row::quantize_mixed(rotate(turning), latent::kRotatedLimit);
}

std::vector<latent::Quantized> LatentSteps::index_queries(const int32_t* queries) const {
  std::vector<latent::Quantized> heads;
  queries += start_of_head(config_, config_.query_heads);
  for (uint32_t head = 0; head < config_.index.heads; ++head, queries += kIndexSize)
    heads.push_back(whole_row::quantize(rotate({queries, kIndexSize})));
  return heads;
}

ValueView LatentSteps::votes(const int32_t* latents) const {
  return {latents + config_.latent.query + config_.latent.cached + config_.head_size + kIndexSize,
          config_.index.heads};
}

}  // namespace moehub
