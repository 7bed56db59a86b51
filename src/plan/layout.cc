#include "plan/layout.h"

#include <set>

#include <fmt/core.h>

namespace moehub {

std::vector<std::vector<PartId>> shards_by_layer(const Layout& layout) {
  std::vector<std::vector<PartId>> shards(layout.spans.back().first_layer + layout.spans.back().layer_count);
  for (PartId part = layout.spans.size(); part < layout.part_count(); ++part) {
    const Span span = layout.extent(part);
    for (uint32_t offset = 0; offset < span.layer_count; ++offset)
      shards[span.first_layer + offset].push_back(part);
  }
  return shards;
}

LayerRanges layers_of(const Layout& layout, const std::vector<PartId>& parts) {
  std::set<uint32_t> layers;
  for (const PartId part : parts) {
    const Span span = layout.extent(part);
    for (uint32_t offset = 0; offset < span.layer_count; ++offset) layers.insert(span.first_layer + offset);
  }
  LayerRanges ranges;
  for (const uint32_t layer : layers) {
    if (ranges.empty() || ranges.back().second + 1 != layer) ranges.emplace_back(layer, layer);
    ranges.back().second = layer;
  }
  return ranges;
}

std::string format_layers(const LayerRanges& ranges) {
  std::string text;
  for (const auto& [first, last] : ranges) {
    text += fmt::format("{}{}", text.empty() ? "" : ", ", first);
    if (last != first) text += fmt::format("-{}", last);
  }
  return text;
}

}  // namespace moehub
