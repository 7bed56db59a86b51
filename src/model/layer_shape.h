#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <variant>

#include "kernels/latent_cache.h"
#include "model/config.h"

namespace moehub {

// A step reads every earlier row of the full layers, or may select any, but only the latest of the window
// layers.
enum LayerKind : uint8_t { kFullLayers, kWindowLayers };
inline constexpr std::array kLayerKinds{kFullLayers, kWindowLayers};

// What a layer keeps of one position.
struct RowShape {
  std::variant<HeadShape, LatentShape> head;
  uint16_t kv_heads = 1;

  size_t head_bytes() const {
    return std::visit([](auto shape) { return shape.row_bytes(); }, head);
  }
  size_t bytes() const { return kv_heads * head_bytes(); }
  // Of a block's rows in memory, with their parities.
  size_t page_bytes() const {
    return kv_heads * std::visit([](auto shape) { return shape.bytes_in_a_page(); }, head);
  }
  // Calls `visit` with the HeadCache or LatentCache of one head in these pages.
  auto with_cache(uint8_t* const* pages, uint16_t stride, uint16_t kv_head, const auto& visit) const {
    if (const auto* latent = std::get_if<LatentShape>(&head))
      return visit(LatentCache{pages, stride, *latent});
    return visit(HeadCache{pages, stride, kv_head, std::get<HeadShape>(head)});
  }
};

// One layer's attention, for those who keep its rows or plan its work.
class LayerShape {
 public:
  // `config` must outlive it.
  LayerShape(const ModelConfig& config, uint32_t layer) : config_(config), layer_(layer) {}

  LayerKind kind() const { return config_.attends_to_all(layer_) ? kFullLayers : kWindowLayers; }
  RowShape row() const;

  // The first matrix makes a position's cache row. The second is only in a latent layer.
  uint32_t projected_outputs() const;
  uint32_t query_outputs() const;
  // All heads' results, joined.
  uint32_t attended_size() const;
  // In all of attention's matrices: a multiply-add each for a row.
  double weights() const;

  // What a row with so many positions before it does in the cache.
  double multiply_adds(double context) const;
  double bytes_read(double context) const;

 private:
  double positions_attended(double context) const;
  double positions_ranked(double context) const;

  const ModelConfig& config_;
  uint32_t layer_;
};

}  // namespace moehub
