#include "model/layer_shape.h"

#include <algorithm>

#include "kernels/latent.h"
#include "model/hidden.h"

namespace moehub {

RowShape LayerShape::row() const {
  if (!config_.is_latent()) return {head_shape(config_), static_cast<uint16_t>(config_.kv_heads)};
  return {LatentShape{static_cast<uint16_t>(config_.latent.cached), static_cast<uint16_t>(config_.head_size),
                      config_.has_index(layer_)}};
}

uint32_t LayerShape::projected_outputs() const {
  if (!config_.is_latent()) return (config_.query_heads + 2 * config_.kv_heads) * config_.head_size;
  return config_.latent.query + config_.latent.cached + config_.head_size +
         (config_.has_index(layer_) ? latent::kIndexSize + config_.index.heads : 0);
}

uint32_t LayerShape::query_outputs() const {
  if (!config_.is_latent()) return 0;
  return config_.query_heads * (config_.latent.plain_key + config_.head_size) +
         (config_.has_index(layer_) ? config_.index.heads * latent::kIndexSize : 0);
}

uint32_t LayerShape::attended_size() const {
  return config_.query_heads * (config_.is_latent() ? config_.latent.value : config_.head_size);
}

double LayerShape::weights() const {
  const LatentSizes& latent = config_.latent;
  return 1.0 * config_.hidden * (projected_outputs() + attended_size()) +
         1.0 * latent.query * query_outputs() +
         1.0 * config_.query_heads * latent.cached * (latent.plain_key + latent.value);
}

double LayerShape::positions_attended(double context) const {
  if (config_.index.count > 0) return std::min<double>(context, config_.index.count);
  return std::min<double>(context, kind() == kFullLayers ? config_.context_limit : config_.window);
}

double LayerShape::positions_ranked(double context) const {
  const bool selects = config_.has_index(layer_) && context > config_.index.count;
  return selects ? std::min<double>(context, config_.context_limit) : 0;
}

double LayerShape::multiply_adds(double context) const {
  const double key_and_value =
      config_.head_size + (config_.is_latent() ? 2 * config_.latent.cached : config_.head_size);
  return positions_attended(context) * config_.query_heads * key_and_value +
         positions_ranked(context) * config_.index.heads * latent::kIndexSize;
}

double LayerShape::bytes_read(double context) const {
  const double index_key = config_.has_index(layer_) ? LatentShape::kIndexKeyBytes : 0;
  return positions_attended(context) * (row().bytes() - index_key) + positions_ranked(context) * index_key;
}

}  // namespace moehub
