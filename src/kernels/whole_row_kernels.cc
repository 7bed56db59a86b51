#include "kernels/whole_row_kernels.h"

#include <algorithm>

#include "kernels/whole_row.h"

namespace moehub::whole_row {

void make_cache_row_plainly(const int32_t* key, const int32_t* value, const Rotation& rotation,
                            HeadShape shape, uint8_t* row) {
  make_cache_row(rotate({key, shape.size}, rotation), {value, shape.size}, shape, row);
}

void attend_plainly(std::span<const Attention> attentions, int32_t* /*scratch*/) {
  Bytes rows;
  for (const Attention& attention : attentions) {
    const HeadShape shape = attention.cache.shape;
    Values queries(size_t{attention.heads} * shape.size);
    for (size_t start = 0; start < queries.size(); start += shape.size) {
      std::ranges::copy(rotate({attention.queries + start, shape.size}, *attention.rotation),
                        &queries[start]);
    }
    const auto gather = [&](uint32_t from, uint32_t to) -> ByteView {
      rows.resize((to - from) * shape.row_bytes());
      for (uint32_t position = from; position < to; ++position)
        attention.cache.read(position, &rows[(position - from) * shape.row_bytes()]);
      return rows;
    };
    std::ranges::copy(
        attend(queries, {attention.sinks, attention.heads}, shape, attention.first, attention.last, gather),
        attention.out);
  }
}

void route_plainly(RowsView logits, const Router& router, Choice* choices) {
  const ValueView preferences(router.preferences, router.preferences ? router.experts : 0);
  for (size_t row = 0; row < logits.count; ++row) {
    choices =
        std::ranges::copy(plain::route({logits[row], router.experts}, router.wanted, preferences), choices)
            .out;
  }
}

}  // namespace moehub::whole_row
