#include "engine/holdings.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "plan/cost_model.h"
#include "protocol/permits.h"

namespace moehub {
namespace {

Result<> load_head(const TensorSource& source, const Layout& layout, PartId span, PartWeights& weights) {
  const ModelConfig& config = source.config();
  const auto load_share = [&] {
    const IdRange all{0, config.vocabulary};
    return HeadShare::load(source,
                           layout.splits_head ? HeadShare::ids_of(config, span, layout.spans.size()) : all)
        .map([&](const HeadShare& share) { return layout.splits_head ? weights.head = share : share; });
  };
  if (!runners_draw(layout) || span + 1 < layout.spans.size())
    return layout.splits_head ? load_share().map([](const HeadShare&) {}) : Result<>();
  // The embedding comes first, so that its memory is free again for the matrix.
  Result<> loaded = StoredEmbedding::open(source).and_then([&](StoredEmbedding embedding) {
    return load_share()
        .and_then([&](const HeadShare& share) { return OutputHead::load(source, share); })
        .map([&](const OutputHead& head) {
          weights.drawing = std::make_shared<DrawingWeights>(DrawingWeights{head, std::move(embedding)});
        });
  });
  if (loaded || layout.splits_head) return loaded;
  spdlog::warn("the hubs will draw this worker's tokens, which is slower: {}", loaded.error().message);
  return {};
}

}  // namespace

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
  if (Result<> head = is_span ? load_head(source, layout, part, *weights) : Result<>(); !head)
    return tl::unexpected(head.error());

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
