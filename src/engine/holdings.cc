#include "engine/holdings.h"

#include "base/parallel.h"
#include "plan/cost_model.h"

namespace moehub {

Result<std::shared_ptr<PartWeights>> load_part(const TensorSource& source, const Layout& layout, PartId part,
                                               unsigned threads,
                                               const std::function<void()>& on_layer_loaded) {
  const bool is_span = layout.is_span(part);
  const Shard extent = is_span ? Shard{layout.spans[part].first_layer, layout.spans[part].layer_count, 0,
                                       source.config().experts}
                               : layout.shard(part);
  auto weights = std::make_shared<PartWeights>();
  if (is_span) weights->layers.resize(extent.layer_count);
  if (!is_span || layout.shards.empty()) weights->experts.resize(extent.layer_count);

  // First, since it takes the memory of the whole output matrix for a moment.
  if (is_span && layout.splits_head) {
    auto head = HeadShare::load(source, HeadShare::ids_of(source.config(), part, layout.spans.size()));
    if (!head) return tl::unexpected(head.error());
    weights->head = std::move(*head);
  }

  // Threads share large experts, since a shard has one layer, and take whole layers of small ones.
  const unsigned expert_threads = has_large_experts(source.config()) ? threads : 1;
  const auto load_layer = [&](size_t index) -> Result<> {
    const uint32_t layer = extent.first_layer + index;
    if (!weights->layers.empty()) {
      auto dense = LayerWeights::load(source, layer);
      if (!dense) return tl::unexpected(dense.error());
      weights->layers[index] = std::move(*dense);
    }
    if (!weights->experts.empty()) {
      auto experts =
          ExpertWeights::load(source, layer, extent.first_expert, extent.expert_count, expert_threads);
      if (!experts) return tl::unexpected(experts.error());
      weights->experts[index] = std::move(*experts);
    }
    if (on_layer_loaded) on_layer_loaded();
    return {};
  };
  if (auto loaded = run_in_parallel(extent.layer_count, load_layer,
                                    weights->experts.empty() ? threads : threads / expert_threads);
      !loaded) {
    return tl::unexpected(loaded.error());
  }
  return weights;
}

}  // namespace moehub
