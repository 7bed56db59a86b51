#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/kernels.h"

namespace moehub {

// kTile positions of a cache.
struct CacheTile {
  const uint8_t* keys;  // the values are a plane further on
  const uint8_t* exponents;
};

// The tiles that some attentions read, in order, so that neither reading nor fetching ahead has to
// look for the ends of pages or of attentions. A prompt's rows share theirs. Reusable.
class TileList {
 public:
  void assign(std::span<const Attention> attentions);
  std::span<const CacheTile> all() const { return {tiles_.data(), count_}; }
  CacheTile* tiles_of(size_t attention) { return &tiles_[starts_[attention]]; }

 private:
  void append(const Attention& first, const Attention& last);

  std::vector<CacheTile> tiles_;
  size_t count_ = 0;
  std::vector<uint32_t> starts_;
};

// The calling thread's, for use within one call of a kernel.
TileList& thread_tile_list();

}  // namespace moehub
