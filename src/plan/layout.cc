#include "plan/layout.h"

#include <set>

#include <fmt/core.h>

namespace moehub {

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
