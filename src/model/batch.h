#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "base/wire.h"
#include "kernels/kernels.h"
#include "kernels/rows.h"
#include "model/experts.h"
#include "model/hidden.h"
#include "model/latent_attention.h"
#include "model/span_cache.h"
#include "model/weights.h"

namespace moehub {

// Rows of any streams on their way through layers. After add_rows(), either run_layers() or, for each
// layer in turn:
//   attend_and_route();
//   in any order add_shared_expert(), and each row's chosen experts exactly once, by add_experts() or
//   add_partial();
//   finish_layer(), which may be left to the next layer's finish_and_attend().
// It may rest between any two calls, and allocates only while it grows. For one thread at a time. Views stay
// valid until the next add_rows(), attend_and_route() or finish_layer().
class Batch {
 public:
  // `pool` may be null.
  Batch(const ModelConfig& config, ThreadPool* pool);

  void clear();
  // Adds positions [first_position, first_position + count) of a stream, given `count` compact hidden states,
  // which are copied. The cache holds the earlier positions, or gets them from other rows of this batch; its
  // rows in one batch lie within its slack(). After this only attend_and_route() touches the cache.
  void add_rows(SpanCache* cache, uint32_t first_position, uint32_t count, const uint8_t* hidden);
  size_t rows() const { return places_.size(); }
  std::pair<SpanCache*, uint32_t /*position*/> place_of(size_t row) const {
    return {places_[row].cache, places_[row].position};
  }

  // Consecutive layers, each with all of its experts. A pool gains from having several at once.
  void run_layers(std::span<const LayerWeights> layers, std::span<const ExpertWeights> experts);

  // Instead of the last layer, if nobody wants its output: only writes the keys and values.
  void fill_caches(const LayerWeights& weights);

  // Writes each row's key and value to its cache, attends, and chooses its experts.
  void attend_and_route(const LayerWeights& weights);
  // With finish_layer() before it, which saves the team a stop.
  void finish_and_attend(const LayerWeights& weights);
  // attend_and_route() in three steps, where the rows from `first` on follow positions that another runner is
  // computing. The first step writes their keys and values, and only the last needs those positions.
  void project_from(const LayerWeights& weights, size_t first);
  void attend_and_route_before(const LayerWeights& weights, size_t first);
  void attend_and_route_from(const LayerWeights& weights, size_t first);
  // Takes back the add_rows() that began at `first`, and any after it. They have caches of their own.
  void drop_rows_from(size_t first);
  // These do nothing if the model has none.
  void add_shared_expert(const LayerWeights& weights) { add_shared_expert(weights, 0, rows()); }
  void add_shared_expert(const LayerWeights& weights, size_t first_row, size_t end_row);
  // Adds those of each row's chosen experts that `weights` holds.
  void add_experts(const ExpertWeights& weights);

  // Another thread may call these four while one is in add_shared_expert() or add_experts().
  // expert_input_bytes() long.
  ByteView expert_input(size_t row) const;
  // Best first. None in a dense layer.
  std::span<const Choice> choices(size_t row) const { return {choices_[row], choices_.width()}; }
  // They are an ExpertBatch's, and their rows all differ.
  void add_partials(std::span<const Partial> partials);
  void add_partial(uint32_t row, ByteView sum) { add_partials(std::array{Partial{row, sum}}); }
  // The sum of a row's partials in this layer, or nothing if it has had none.
  std::span<const int32_t> received(size_t row) const;
  void set_received(size_t row, std::span<const int32_t> sum);
  // What its latest layer with an index has selected, and the layers after it reuse. Only if the model has
  // one.
  std::vector<uint32_t>& selection(size_t row) { return selections_[row]; }

  void finish_layer();
  // hidden_bytes() long. Consecutive rows are adjacent in memory.
  ByteView hidden(size_t row) const { return {hidden_[row], hidden_.width()}; }
  // After the cache's last layer: what its export_rows() would give for the add_rows() that began at `row`,
  // without gathering that from the cache.
  SealedRows cache_rows(size_t row) const;
  // Only one layer's part of that, as soon as it is written.
  SealedRows cache_rows(size_t row, uint32_t layer) const;

 private:
  // In the exports: so many rows of one head, and their bytes.
  struct ExportMark {
    size_t index = 0;
    size_t offset = 0;
  };

  struct Place {
    SpanCache* cache = nullptr;
    uint32_t position = 0;
    uint32_t run_length = 0;  // of its add_rows()
    uint32_t within_run = 0;
    ExportMark run_export;  // where that add_rows() begins
    bool alone = false;     // no other row of the batch has its cache
    bool has_rotations = false;
  };

  // Rows [first, end).
  struct RowRun {
    size_t first = 0;
    size_t end = 0;

    size_t size() const { return end - first; }
    // Counted from its own first row.
    RowRun part(size_t from, size_t to) const { return {first + from, first + to}; }
  };

  // Some of a run's KV heads. They are numbered by head and then by row, since a prompt's rows share lines.
  struct HeadRun {
    RowRun rows;
    size_t first = 0;
    size_t end = 0;

    // With its number, its row and its KV head.
    void for_each(const auto& visit) const {
      size_t row = first % rows.size();
      for (size_t index = first, kv_head = first / rows.size(); index < end; ++index) {
        visit(index, rows.first + row, kv_head);
        if (++row == rows.size()) std::tie(row, kv_head) = std::pair(0, kv_head + 1);
      }
    }
  };

  ExpertRows expert_rows(const QuantizedRows& inputs, size_t first = 0, size_t end = SIZE_MAX);
  // What the router and the shared expert read.
  const QuantizedRows& dense_inputs() const {
    return config_.expert_outliers > 0 ? mixed_inputs_ : expert_inputs_;
  }
  void check_numbers() const;
  static ExportMark export_of(const Place& place, uint32_t layer, uint32_t kv_head) {
    const SpanCache& cache = *place.cache;
    return {place.run_export.index + cache.export_index(layer, kv_head, place.run_length) + place.within_run,
            place.run_export.offset + cache.export_offset(layer, kv_head, place.run_length) +
                place.within_run * cache.row_shape(layer).head_bytes()};
  }
  SealedRows exported(ExportMark first, ExportMark end) const;
  void make_room(const LayerWeights& weights);
  Attention attention_of(const LayerWeights& weights, size_t row, uint32_t kv_head) const;
  LatentRow latent_row(const LayerWeights& weights, size_t row, const int32_t* latents);

  // It finishes the chain, and leaves check_numbers() to its caller.
  void run_dense_rows(Chain& chain, const LayerWeights& weights, size_t count);
  // These add steps to a chain, and their results are in its scratch. `qkv` is that of the run's first row.
  void run_dense(Chain& chain, const LayerWeights& weights, RowRun run);
  void share_rows(Chain& chain, const LayerWeights& weights, size_t count);
  void project(Chain& chain, const LayerWeights& weights, RowRun run, int32_t* qkv);
  RowsView attend(Chain& chain, const LayerWeights& weights, RowRun run, const int32_t* qkv);
  void route(Chain& chain, const LayerWeights& weights, RowRun run, RowsView attended);
  void compact_rows(Chain& chain);

  // Parts of those steps, for any one thread.
  void find_heads(const LayerWeights& weights, HeadRun run, HeadCache* heads) const;
  void begin_layer(RowRun run);
  void write_heads(const LayerWeights& weights, HeadRun run, const HeadCache* heads, int32_t* qkv);
  void write_latents(const LayerWeights& weights, RowRun run, const int32_t* latents);
  void normalize_for_experts(const LayerWeights& weights, RowRun run);

  ModelConfig config_;
  ThreadPool* pool_;
  size_t dense_bytes_;
  Rope rope_;
  std::vector<Place> places_;
  std::vector<const SpanCache*> caches_;  // by row, and quicker to search than the places
  Rows<Rotation> rotations_;              // the query's and the key's
  Bytes exports_;                         // never shrinks, since growing clears it
  Bytes export_parities_;                 // one for each head's row
  ExportMark exports_end_;
  std::vector<std::vector<uint32_t>> selections_;  // by row, if the model has an index; never shrinks
  Rows<uint8_t> hidden_;
  Rows<int32_t> residuals_;
  Rows<int32_t> projected_;            // by project_from()
  Rows<int32_t> received_;             // the sums of add_partial()
  std::vector<uint8_t> has_received_;  // by row, until its layer is finished
  QuantizedRows expert_inputs_;
  QuantizedRows mixed_inputs_;  // only if the routed experts' are not mixed
  Rows<Choice> choices_;
};

// An expert server's rows: inputs and choices in, one partial a row out. For one thread at a time.
class ExpertBatch {
 public:
  // `pool` may be null.
  ExpertBatch(const ModelConfig& config, ThreadPool* pool, PartialSizes sizes);
  // Makes only sums.
  ExpertBatch(const ModelConfig& config, ThreadPool* pool) : ExpertBatch(config, pool, {config, false}) {}

  void clear();
  // `input` must be expert_input_bytes() long and last until run() returns. At most experts_per_token
  // choices.
  void add_row(ByteView input, std::span<const Choice> choices);
  size_t rows() const { return sources_.size(); }
  ByteView input(size_t row) const { return {sources_[row], expert_input_bytes(config_)}; }
  // Filled up with an expert that no model has.
  std::span<const Choice> choices(size_t row) const { return {choices_[row], choices_.width()}; }
  // Sums those of each row's choices that `shards` hold, which are of one layer and do not overlap. The
  // caller checks with holds() that none is left out.
  void run(ExpertShards shards);
  void run(const ExpertWeights& weights) { run(std::array{&weights}); }
  // Valid until the next clear().
  ByteView partials(size_t first_row, size_t rows) const {
    return {partials_[starts_[first_row]], partials_[starts_[first_row + rows]]};
  }
  ByteView partial(size_t row) const { return partials(row, 1); }

 private:
  ModelConfig config_;
  ThreadPool* pool_;
  PartialSizes sizes_;
  std::vector<const uint8_t*> sources_;
  std::vector<size_t> starts_{0};  // of each row in partials_, and then their end
  QuantizedRows inputs_;
  Rows<Choice> choices_;
  Rows<int32_t> totals_;
  Rows<uint8_t> partials_;  // one byte wide
};

}  // namespace moehub
