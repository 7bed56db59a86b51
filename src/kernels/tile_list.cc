#include "kernels/tile_list.h"

#include <algorithm>

namespace moehub {

void TileList::assign(std::span<const Attention> attentions) {
  starts_.resize(attentions.size());
  count_ = 0;
  for (size_t first = 0, i = 0; i < attentions.size(); ++i) {
    starts_[i] = count_ + attentions[i].first / kTile - attentions[first].first / kTile;
    if (i + 1 < attentions.size() && attentions[i + 1].follows(attentions[i])) continue;
    append(attentions[first], attentions[i]);
    first = i + 1;
  }
}

void TileList::append(const Attention& first, const Attention& last) {
  constexpr size_t kTilesInAPage = kBlockRows / kTile;
  const HeadCache cache = first.cache;
  size_t tile = first.first / kTile;
  size_t place = count_;
  count_ += last.last / kTile + 1 - tile;
  if (tiles_.size() < count_ + kTilesInAPage) tiles_.resize(count_ + kTilesInAPage);
  while (place < count_) {
    const HeadPage page = cache.page_of(tile * kTile);
    const size_t skipped = tile % kTilesInAPage;
    CacheTile next{page.keys() + skipped * cache.tile_bytes(), page.exponents() + skipped * kTile};
    // Always a page's worth, since the end of a shorter loop could not be predicted.
    for (CacheTile& entry : std::span<CacheTile, kTilesInAPage>(&tiles_[place], kTilesInAPage)) {
      entry = next;
      next = {next.keys + cache.tile_bytes(), next.exponents + kTile};
    }
    tile += kTilesInAPage - skipped;
    place += kTilesInAPage - skipped;
  }
}

TileList& thread_tile_list() {
  thread_local TileList list;
  return list;
}

}  // namespace moehub
