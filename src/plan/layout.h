#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

namespace moehub {

enum class LayoutKind : uint8_t { kPerLayer, kSpans, kMixed };

// Consecutive layers that one runner takes a hidden state through.
struct Span {
  uint32_t first_layer = 0;
  uint32_t layer_count = 0;
  bool operator==(const Span&) const = default;
};

// The same range of routed experts in consecutive layers, served by an expert server.
struct Shard {
  uint32_t first_layer = 0;
  uint32_t layer_count = 0;
  uint32_t first_expert = 0;
  uint32_t expert_count = 0;

  auto experts() const { return std::views::iota(first_expert, first_expert + expert_count); }
  bool has(uint32_t expert) const { return expert - first_expert < expert_count; }
  bool operator==(const Shard&) const = default;
};

// The unit of placement: spans are numbered first, then shards.
using PartId = uint32_t;

// How the model is cut. Every node of a group has the same cut; who holds each part changes while it runs.
//   kSpans:    workers run the spans, each with all its experts; no shards.
//   kPerLayer: the coordinators run the one span; shards cover every expert exactly once.
//   kMixed:    workers run the spans; shards cover every expert exactly once.
struct Layout {
  LayoutKind kind = LayoutKind::kSpans;
  std::vector<Span> spans;
  std::vector<Shard> shards;
  // Runners wait for each other at each layer, so that one owner reads each expert for all their rows.
  bool in_step = false;
  // Each span's holders also keep a share of the output matrix, and hubs keep none.
  bool splits_head = false;

  uint32_t part_count() const { return spans.size() + shards.size(); }
  bool is_span(PartId part) const { return part < spans.size(); }
  const Shard& shard(PartId part) const { return shards[part - spans.size()]; }
  PartId span_of(uint32_t layer) const {
    return std::ranges::upper_bound(spans, layer, {}, &Span::first_layer) - spans.begin() - 1;
  }
  // The layers of a span or a shard.
  Span extent(PartId part) const {
    return is_span(part) ? spans[part] : Span{shard(part).first_layer, shard(part).layer_count};
  }
  bool operator==(const Layout&) const = default;
};

inline bool holds(const std::vector<PartId>& parts, PartId part) {
  return std::ranges::find(parts, part) != parts.end();
}

std::vector<std::vector<PartId>> shards_by_layer(const Layout& layout);

// Inclusive, ascending and merged.
using LayerRanges = std::vector<std::pair<uint32_t, uint32_t>>;
LayerRanges layers_of(const Layout& layout, const std::vector<PartId>& parts);
// "0-9, 15".
std::string format_layers(const LayerRanges& ranges);

}  // namespace moehub
