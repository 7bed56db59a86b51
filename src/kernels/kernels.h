#pragma once

// The vector kernels. Each gives the bits of its twin in plain.h. Lengths are multiples of kTile unless
// noted, and only packed matrices and caches need alignment.

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/request.h"
#include "kernels/fixed_point.h"
#include "kernels/isa.h"
#include "kernels/layouts.h"
#include "kernels/sampling.h"

namespace moehub {

class StagedRows;

// out[row * out_stride + output] for every row and (padded) output.
struct Product {
  PackedMatrix matrix;
  const QuantizedRow* rows = nullptr;
  size_t row_count = 0;
  int32_t* out = nullptr;
  size_t out_stride = 0;
  OutputKind output = OutputKind::kValues;
  const StagedRows* staged = nullptr;  // all of the rows, if `rows` is not to be read
};

// A packed matrix of gates and ups has so many gates and then their ups, so that any panel can be gated
// alone.
constexpr uint32_t gates_in_a_run(uint32_t outputs) {
  return outputs % PackedMatrix::kPanelOutputs == 0 ? PackedMatrix::kPanelOutputs / 2 : kTile;
}

// What version 4 makes of one chunk for one query, beside its sums. docs/reference/arithmetic-4.md defines
// these.
struct ChunkTotal {
  int32_t total;
  int32_t top;
  int32_t high;
};

struct ChunkSums : ChunkTotal {
  int32_t sums[kHeadSizeLimit];
};

// The query heads of one row that share a KV head, over positions [first, last].
struct Attention {
  HeadCache cache;
  uint32_t first = 0;
  uint32_t last = 0;
  uint32_t heads = 0;
  const int32_t* queries = nullptr;  // not yet rotated
  const Rotation* rotation = nullptr;
  int32_t* out = nullptr;
  bool dithers = false;            // only if wide
  const int32_t* sinks = nullptr;  // one a head, in version 4
  ChunkSums* unfolded = nullptr;   // in version 4, takes the place of `out`: one for each chunk and then head

  // The extra tile keeps queries out of each other's sets of the cache.
  static constexpr size_t kScoresInAChunk = kChunkRows + kTile;
  static constexpr size_t kQueriesWithScores = 16;
  static constexpr size_t kScratchForAPosition = 20;
  static_assert(kScratchForAPosition * kChunkRows >= kQueriesWithScores * kScoresInAChunk);

  uint32_t tiles() const { return last / kTile - first / kTile + 1; }
  uint32_t chunks() const { return last / kChunkRows - first / kChunkRows + 1; }
  // As a prompt's rows do.
  bool follows(const Attention& before) const {
    return cache.pages == before.cache.pages && cache.kv_head == before.cache.kv_head &&
           heads == before.heads && last == before.last + 1 && first - before.first <= 1;
  }
  // Version 4 keeps one chunk's scores. Otherwise neighbouring rows may together reach two chunks more.
  size_t scratch_values() const { return (sinks ? 1 : chunks() + 2) * kScratchForAPosition * kChunkRows; }
};

struct Router {
  uint32_t experts = 0;                  // any number; rows of logits are padded to a multiple of kTile
  uint32_t wanted = 0;                   // choices a row
  const int32_t* preferences = nullptr;  // one an expert, if it routes by sigmoids
  ExpertGroups groups;
};

// One row's visit to one expert.
struct Visit {
  uint32_t row = 0;
  uint32_t expert = 0;  // among those that are visited
  int32_t weight = 0;
  uint32_t rank = 0;  // among the row's visits
};

// Adds each visit's weighted output to its row's total.
struct SmallExperts {
  uint32_t hidden = 0;
  std::span<const uint8_t* const> experts;  // each one's packed gate_up, which its down follows
  std::span<const Visit> visits;            // one or more to each expert, in their order
  const QuantizedRow* inputs = nullptr;
  int32_t* totals = nullptr;

  // Gate and up fill one panel.
  static constexpr uint32_t kWidth = PackedMatrix::kPanelOutputs / 2;
  static constexpr bool suits(uint32_t hidden, uint32_t width) {
    return width == kWidth && (hidden == 32 || hidden == 64);
  }
};

// Of one arithmetic on one instruction set.
struct Kernels {
  void (*compact)(const int32_t* residual, uint32_t count, uint8_t* hidden);
  void (*expand)(const uint8_t* hidden, uint32_t count, int32_t* residual);
  // These three end by quantizing each row. `values` in `out` needs room for the exponent bytes too.
  // Attention's outputs are already mixed, so before version 4 this one does not mix.
  void (*quantize_attended)(RowsView values, uint32_t width, const QuantizedRow* out);
  void (*normalize)(RowsView residuals, Norm norm, uint32_t width, const QuantizedRow* out);
  void (*quantize_gated)(RowsView values, uint32_t width, const QuantizedRow* out);
  // SwiGLU, into `width` values a row. A row has `run` gates, their ups, and so on. It may work in place.
  void (*swiglu)(RowsView gate_up, uint32_t width, uint32_t run, const Gating& gating, int32_t* out,
                 size_t out_stride);
  // Fills in `row.blocks` from values and exponent bytes that came over a wire.
  void (*restore_scales)(uint32_t count, QuantizedRow row);

  // Copies the rows for any number of products with matrices of this shape and form, or slices of them. A
  // product whose rows are not staged may first do so itself.
  void (*stage)(const PackedMatrix& matrix, std::span<const QuantizedRow> rows, StagedRows& staged);
  // `upcoming` is the data that the caller will read next, to be fetched meanwhile.
  void (*multiply)(const Product& product, const uint8_t* upcoming);
  // Only the narrow arithmetic has such widths.
  void (*run_small_experts)(const SmallExperts& job);

  // Each of `heads` consecutive heads, in place.
  void (*normalize_heads)(int32_t* values, uint32_t heads, uint32_t head_size, Norm norm);
  // Rotates the key, and quantizes both into a row for HeadCache::write().
  void (*make_cache_row)(const int32_t* key, const int32_t* value, const Rotation& rotation, HeadShape shape,
                         uint8_t* row);
  // One or more, of one head size. `scratch` suits the largest.
  void (*attend)(std::span<const Attention> attentions, int32_t* scratch);
  // Writes `out` from `unfolded`, which attentions over parts of its chunks have filled. Only in version 4.
  void (*fold_chunks)(const Attention& attention);

  void (*route)(RowsView logits, const Router& router, Choice* choices);
  void (*add_weighted)(const int32_t* values, int32_t weight, uint32_t count, int32_t* total);
  // The partial of these values alone.
  void (*store_weighted)(const int32_t* values, int32_t weight, uint32_t count, uint8_t* partial);
  void (*store_partial)(const int32_t* total, uint32_t count, uint8_t* partial);
  void (*add_partial)(const uint8_t* partial, uint32_t count, int32_t* total);

  SamplingKernels sampling;
};

// `isa` must be supported.
const Kernels& kernels_for(Isa isa, Arithmetic arithmetic);
// Those of active_isa().
const Kernels& kernels(Arithmetic arithmetic);

}  // namespace moehub
