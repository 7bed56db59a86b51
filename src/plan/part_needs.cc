#include "plan/part_needs.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "model/head_share.h"
#include "model/layer_shape.h"
#include "model/span_cache.h"
#include "model/weights.h"
#include "plan/cost_model.h"

namespace moehub {
namespace {

// Unless they keep in step, the runners of a mixed layout stay few, since each has links to every shard's
// holders.
constexpr uint32_t kMixedSpanCopies = 4;

uint64_t head_bytes(const Layout& layout, const ModelConfig& model, PartId span) {
  // The runners of a single span draw their own tokens, however small the head is.
  const bool has_head =
      layout.splits_head || (layout.kind != LayoutKind::kPerLayer && layout.spans.size() == 1);
  return has_head ? HeadShare::bytes_for(model, HeadShare::ids_of(model, span, layout.spans.size())) : 0;
}

// The workers that have room for any span beside their part of the shards, even when the largest is away.
size_t possible_runners(const std::vector<PartNeed>& needs, const Layout& layout,
                        const std::vector<uint64_t>& memories) {
  uint64_t span_bytes = 0;
  double shard_bytes = 0;
  for (PartId part = 0; part < needs.size(); ++part) {
    if (layout.is_span(part)) span_bytes = std::max(span_bytes, needs[part].bytes());
    if (!layout.is_span(part)) shard_bytes += needs[part].min_copies * needs[part].bytes();
  }
  const uint64_t others = std::reduce(memories.begin(), memories.end()) - std::ranges::max(memories);
  const double free_share = 1 - shard_bytes / std::max<uint64_t>(others, 1);
  return std::ranges::count_if(memories, [&](uint64_t memory) { return free_share * memory >= span_bytes; });
}

}  // namespace

std::vector<PartNeed> part_needs(const Layout& layout, const ModelConfig& model, const Settings& settings) {
  const uint32_t context = std::min(settings.planned_context, model.context_limit);
  const std::vector<std::vector<PartId>> shards = shards_by_layer(layout);
  std::vector<PartNeed> needs;
  for (PartId part = 0; part < layout.part_count(); ++part) {
    PartNeed need{.load = part_work_us(costs_of(settings), layout, part, model),
                  .min_copies = settings.min_copies,
                  .max_copies = std::numeric_limits<uint32_t>::max()};
    if (!layout.is_span(part)) {
      const Shard& shard = layout.shard(part);
      need.weight_bytes = shard.layer_count * ExpertWeights::bytes_for(model, shard.expert_count);
      need.experts = shard.layer_count * shard.expert_count;
      if (layout.in_step) {
        need.team = layout.span_of(shard.first_layer);
        const std::vector<PartId>& in_layer = shards[shard.first_layer];
        const size_t index = std::ranges::find(in_layer, part) - in_layer.begin();
        need.ring_place = (index + 0.5) / in_layer.size();
        need.ring_width = 1.0 / in_layer.size();
        need.ring_turns = shard.first_layer;
        need.max_copies = std::max(kMostCopiesInStep, settings.min_copies);
      }
    } else {
      const Span& span = layout.spans[part];
      need.weight_bytes = LayerWeights::bytes_for(model, span.first_layer, span.layer_count);
      need.weight_bytes += head_bytes(layout, model, part);
      const auto lease = [&](uint32_t positions) {
        return SpanCache::bytes_for(model, span.first_layer, span.layer_count, positions);
      };
      // However few streams are planned, the longest request must fit on each runner.
      const uint32_t runners =
          layout.kind == LayoutKind::kPerLayer ? hub_lanes_for(settings, layout.kind, model) : 1;
      need.cache_bytes =
          std::max(settings.planned_streams * lease(context), runners * lease(model.context_limit));
      if (layout.kind == LayoutKind::kSpans) {
        need.weight_bytes += span.layer_count * ExpertWeights::bytes_for(model, model.experts);
        need.experts = span.layer_count * model.experts;
      } else if (layout.kind == LayoutKind::kMixed) {
        if (layout.in_step) need.team = part;
        if (!layout.in_step) need.max_copies = std::max(kMixedSpanCopies, settings.min_copies);
      } else {
        need.min_copies = need.max_copies = 0;
      }
    }
    needs.push_back(need);
  }
  return needs;
}

std::vector<PartNeed> part_needs(const ClusterConfig& config, GroupId group, const ModelConfig& model,
                                 const Layout& layout) {
  std::vector<PartNeed> needs = part_needs(layout, model, config.settings);
  if (!layout.in_step || layout.kind != LayoutKind::kMixed) return needs;
  std::vector<uint64_t> memories;
  for (const NodeConfig* worker : config.workers(group))
    memories.push_back(memory_for_parts(worker->memory, worker->threads, model));
  // Half of a team still has room for each stream and its mirror.
  const double share = 2.0 * std::max(2U, config.settings.min_copies) * layout.spans.size() /
                       std::max<size_t>(memories.size(), 1);
  if (share >= 1) return needs;
  std::vector<PartNeed> shared = needs;
  for (PartId part = 0; part < layout.spans.size(); ++part) {
    const Span& span = layout.spans[part];
    shared[part].cache_bytes = std::max<uint64_t>(
        share * needs[part].cache_bytes,
        SpanCache::bytes_for(model, span.first_layer, span.layer_count, model.context_limit));
  }
  const size_t runners = possible_runners(shared, layout, memories);
  return runners > possible_runners(needs, layout, memories) && 2 * runners >= memories.size() ? shared
                                                                                               : needs;
}

uint64_t coordinator_bytes(const Layout& layout, const ModelConfig& model, const Settings& settings) {
  const bool runs_the_span = layout.kind == LayoutKind::kPerLayer;
  return HeadWeights::bytes_for(model, layout.splits_head) +
         (runs_the_span ? part_needs(layout, model, settings)[0].bytes() : 0);
}

// Of model/latent_attention.cc and kernels/latent_rows.cc.
uint64_t scratch_bytes(const ModelConfig& model, uint32_t threads) {
  constexpr uint64_t kRowsAtOnce = 64;
  constexpr uint64_t kChunksForAThread = 8;
  if (!model.is_latent()) return 0;
  const uint64_t latents = uint64_t{model.query_heads} * model.latent.cached;
  // Each is kept in 32 bits and twice in 8, and summed in 64.
  const uint64_t of_a_row = 14 * latents + 5 * LayerShape(model, 0).query_outputs();
  // A position has a rank of 64 bits, a copy of that, and its number.
  const uint64_t ranks = model.index.count > 0 ? 20 * model.context_limit : 0;
  return kRowsAtOnce * of_a_row + threads * (kChunksForAThread * sizeof(int32_t) * latents + ranks);
}

uint64_t memory_for_parts(uint64_t memory, uint32_t threads, const ModelConfig& model) {
  return memory - std::min(memory, scratch_bytes(model, threads));
}

}  // namespace moehub
