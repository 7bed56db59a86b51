// The part of a layer before its experts: attention and the router.

#include <algorithm>

#include "kernels/parallel_kernels.h"
#include "model/batch.h"

namespace moehub {
namespace {

// Lives for one run of rows.
struct Scratch {
  std::vector<HeadCache> heads;
  QuantizedRows normalized;
  Rows<int32_t> qkv;
  std::vector<Attention> attentions;
  std::vector<LatentRow> latent_rows;
  Rows<int32_t> attended;
  QuantizedRows quantized;
  Rows<int32_t> logits;
};

Reads reads_of(const PackedVector& gains) { return Reads::by_all(gains.data(), gains.values.size_bytes()); }

}  // namespace

void Batch::attend_and_route(const LayerWeights& weights) {
  make_room(weights);
  attend_and_route_before(weights, rows());
}

void Batch::make_room(const LayerWeights& weights) {
  const size_t count = rows();
  residuals_.reshape(count, config_.hidden);
  has_received_.resize(count);
  expert_inputs_.reshape(count, config_.hidden, config_.expert_outliers);
  if (config_.expert_outliers > 0) mixed_inputs_.reshape(count, config_.hidden);
  choices_.reshape(count, config_.is_dense(weights.layer()) ? 0 : config_.experts_per_token);
}

void Batch::attend_and_route_before(const LayerWeights& weights, size_t first) {
  Chain chain(pool_);
  run_dense_rows(chain, weights, first);
  check_numbers();
}

// Threads take rows all the way if each can afford to read all of a layer's dense weights, since that needs
// the fewest gates. Otherwise they split each product by outputs, and each step between two products by
// rows.
void Batch::run_dense_rows(Chain& chain, const LayerWeights& weights, size_t count) {
  constexpr size_t kSmallLayerBytes = 1 << 20;
  constexpr size_t kLeastSharedRows = 6;
  if (count == 0) return;
  if (dense_bytes_ <= kSmallLayerBytes && count >= kLeastSharedRows &&
      pays_to_share(dense_bytes_, count, pool_)) {
    share_rows(chain, weights, count);
  } else {
    run_dense(chain, weights, {0, count});
  }
  chain.finish();
  weights.check_vectors();
}

void Batch::project_from(const LayerWeights& weights, size_t first) {
  make_room(weights);
  projected_.reshape(rows() - first, weights.qkv_.outputs);
  Chain chain(pool_);
  project(chain, weights, {first, rows()}, projected_[0]);
  chain.finish();
  weights.check_vectors();
  check_numbers();
}

void Batch::attend_and_route_from(const LayerWeights& weights, size_t first) {
  Chain chain(pool_);
  const RowRun run{first, rows()};
  route(chain, weights, run, attend(chain, weights, run, projected_[0]));
  chain.finish();
  weights.check_vectors();
  check_numbers();
}

// In short runs, since cores differ in speed and rows in cost. Rows that share a cache attend only when all
// of them have written to it, which takes a stage of its own.
void Batch::share_rows(Chain& chain, const LayerWeights& weights, size_t count) {
  constexpr size_t kMostRows = 8;
  constexpr size_t kEnoughTiles = 100;
  const size_t most_rows = (count - 1) / round_up((count - 1) / kMostRows + 1, pool_->threads()) + 1;
  struct Runs {
    std::vector<RowRun> together;
    std::vector<RowRun> runs;
    Rows<int32_t> qkv;
  };
  auto& [together, runs, qkv] = chain.scratch<Runs>();
  together.clear();
  runs.clear();
  qkv.reshape(count, weights.qkv_.outputs);
  for (size_t row = 0; row < count;) {
    const size_t first = row;
    size_t tiles = 0;
    // A prompt's rows find each other's tiles at hand.
    const size_t enough = places_[first].alone ? kEnoughTiles : 3 * kEnoughTiles;
    do {
      tiles += (config_.attends_to_all(weights.layer()) ? places_[row].position : config_.window) / kTile;
      ++row;
    } while (row < count && places_[row].alone == places_[first].alone && row - first < most_rows &&
             tiles < enough);
    runs.push_back({first, row});
    if (!places_[first].alone) together.push_back(runs.back());
  }

  chain.each_task(together.size(), [this, &weights, &together, &qkv](size_t index) {
    Chain alone(nullptr);
    project(alone, weights, together[index], qkv[together[index].first]);
  });
  chain.each_task(runs.size(), [this, &weights, &runs, &qkv](size_t index) {
    Chain alone(nullptr);
    const RowRun run = runs[index];
    if (places_[run.first].alone) return run_dense(alone, weights, run);
    route(alone, weights, run, attend(alone, weights, run, qkv[run.first]));
  });
}

void Batch::run_dense(Chain& chain, const LayerWeights& weights, RowRun run) {
  Rows<int32_t>& qkv = chain.scratch<Scratch>().qkv;
  qkv.reshape(run.size(), weights.qkv_.outputs);
  project(chain, weights, run, qkv[0]);
  route(chain, weights, run, attend(chain, weights, run, qkv[0]));
}

void Batch::fill_caches(const LayerWeights& weights) {
  Chain chain(pool_);
  Rows<int32_t>& qkv = chain.scratch<Scratch>().qkv;
  qkv.reshape(rows(), weights.qkv_.outputs);
  residuals_.reshape(rows(), config_.hidden);
  project(chain, weights, {0, rows()}, qkv[0]);
  chain.finish();
  weights.check_vectors();
  check_numbers();
}

// Without its queries and its output.
Attention Batch::attention_of(const LayerWeights& weights, size_t row, uint32_t kv_head) const {
  const uint32_t layer = weights.layer();
  const uint32_t heads = config_.query_heads / config_.kv_heads;
  const uint32_t reach = config_.attends_to_all(layer) ? UINT32_MAX : config_.window - 1;
  const Place& place = places_[row];
  return {.cache = place.cache->head(layer, kv_head),
          .first = place.position - std::min(place.position, reach),
          .last = place.position,
          .heads = heads,
          .rotation = &rotations_[row][0],
          .dithers = config_.dithers_attention_over(std::min(place.position, reach) + 1),
          .sinks = weights.sinks_.data() ? weights.sinks_.data() + kv_head * heads : nullptr};
}

// As far as the rows' keys and values in their caches.
void Batch::project(Chain& chain, const LayerWeights& weights, RowRun run, int32_t* qkv) {
  const Kernels& kernel = kernels(config_.arithmetic);
  Scratch& scratch = chain.scratch<Scratch>();
  scratch.normalized.reshape(run.size(), config_.hidden);
  scratch.heads.resize(run.size() * config_.kv_heads);
  const QuantizedRow* const normalized = scratch.normalized.data();
  HeadCache* const heads = scratch.heads.data();
  const bool is_alone = !chain.pool();
  const size_t head_count = scratch.heads.size();
  if (is_alone && !config_.is_latent()) {
    // These arrive during the product. After the first, each attention fetches the next one's rows.
    find_heads(weights, {run, 0, head_count}, heads);
    const Attention first = attention_of(weights, run.first, 0);
    first.cache.prefetch_range(first.first, first.last);
  }
  const auto begin = [=, this, &weights, &kernel](size_t from, size_t to) {
    const RowRun part = run.part(from, to);
    begin_layer(part);
    kernel.normalize(residuals_.view(part.first, part.size()),
                     {weights.attention_gains_.data(), config_.norm_epsilon}, config_.hidden,
                     &normalized[from]);
  };
  chain.each_row(run.size(), 2 * config_.hidden, begin, reads_of(weights.attention_gains_));
  multiply(chain, kernel,
           std::array{Product{weights.qkv_, normalized, run.size(), qkv, weights.qkv_.outputs}});
  if (config_.is_latent()) {
    return chain.each_row(run.size(), weights.qkv_.outputs, [=, this, &weights](size_t from, size_t to) {
      write_latents(weights, run.part(from, to), qkv + from * weights.qkv_.outputs);
    });
  }
  // A head's row is spread over as many lines as this many values.
  const size_t values_of_a_head = 16 * config_.head_size;
  chain.each_row(head_count, values_of_a_head, [=, this, &weights](size_t from, size_t to) {
    if (!is_alone) find_heads(weights, {run, from, to}, heads);
    write_heads(weights, {run, from, to}, heads, qkv);
  });
}

// Also starts fetching the lines that their rows will be written to.
void Batch::find_heads(const LayerWeights& weights, HeadRun run, HeadCache* heads) const {
  // In a loop of its own, so that its cache misses overlap.
  run.for_each([&](size_t index, size_t row, uint32_t kv_head) {
    heads[index] = places_[row].cache->head(weights.layer(), kv_head);
  });
  run.for_each([&](size_t index, size_t row, uint32_t) {
    // Four neighbouring positions have the same lines.
    const bool follows = index > run.first && row > run.rows.first && caches_[row] == caches_[row - 1] &&
                         places_[row].position % 4 != 0;
    if (!follows) heads[index].prefetch(places_[row].position);
  });
}

// Fills the rows' residuals, and their rotations if this is their first layer.
void Batch::begin_layer(RowRun run) {
  const auto expand = kernels(config_.arithmetic).expand;
  for (size_t row = run.first; row < run.end; ++row) {
    if (Place& place = places_[row]; !place.has_rotations) {
      rope_.at(place.position, rotations_[row][0], rotations_[row][1]);
      place.has_rotations = true;
    }
    expand(hidden_[row], config_.hidden, residuals_[row]);
  }
}

void Batch::write_heads(const LayerWeights& weights, HeadRun run, const HeadCache* heads, int32_t* qkv) {
  const Kernels& kernel = kernels(config_.arithmetic);
  const size_t size = config_.head_size;
  const size_t queries = config_.query_heads / config_.kv_heads;
  run.for_each([&](size_t number, size_t row, uint32_t kv_head) {
    int32_t* const own = qkv + (row - run.rows.first) * weights.qkv_.outputs;
    int32_t* const key = own + (config_.query_heads + kv_head) * size;
    if (config_.head_norms) {
      kernel.normalize_heads(own + kv_head * queries * size, queries, size,
                             {weights.head_gains_.data(), config_.norm_epsilon});
      kernel.normalize_heads(key, 1, size, {weights.head_gains_.data() + size, config_.norm_epsilon});
    }
    const auto [index, offset] = export_of(places_[row], weights.layer(), kv_head);
    uint8_t* cache_row = &exports_[offset];
    kernel.make_cache_row(key, key + config_.kv_heads * size, rotations_[row][1], heads[number].shape,
                          cache_row);
    export_parities_[index] = heads[number].write(places_[row].position, cache_row);
  });
}

LatentRow Batch::latent_row(const LayerWeights& weights, size_t row, const int32_t* latents) {
  return {places_[row].cache->latents(weights.layer()), places_[row].position, latents,
          config_.index.count > 0 ? &selections_[row] : nullptr};
}

void Batch::write_latents(const LayerWeights& weights, RowRun run, const int32_t* latents) {
  for (size_t row = run.first; row < run.end; ++row, latents += weights.qkv_.outputs) {
    const auto [index, offset] = export_of(places_[row], weights.layer(), 0);
    export_parities_[index] =
        remember_latent(config_, weights.latent_, latent_row(weights, row, latents), &exports_[offset]);
  }
}

// One attention for each KV head and row, so that the rows of a prompt meet the same head in turn.
RowsView Batch::attend(Chain& chain, const LayerWeights& weights, RowRun run, const int32_t* qkv) {
  Scratch& scratch = chain.scratch<Scratch>();
  scratch.attended.reshape(run.size(), weights.attention_output_.inputs);
  if (config_.is_latent()) {
    scratch.latent_rows.clear();
    for (size_t i = 0; i < run.size(); ++i)
      scratch.latent_rows.push_back(latent_row(weights, run.first + i, qkv + i * weights.qkv_.outputs));
    attend_latent(chain, config_, weights.latent_, scratch.latent_rows, scratch.attended[0]);
    return scratch.attended.view(0, run.size());
  }
  scratch.attentions.clear();
  for (uint32_t kv_head = 0; kv_head < config_.kv_heads; ++kv_head) {
    for (size_t i = 0; i < run.size(); ++i) {
      Attention& attention = scratch.attentions.emplace_back(attention_of(weights, run.first + i, kv_head));
      const size_t offset = size_t{kv_head} * attention.heads * config_.head_size;
      attention.queries = qkv + i * weights.qkv_.outputs + offset;
      attention.out = scratch.attended[i] + offset;
    }
  }
  moehub::attend(chain, kernels(config_.arithmetic), scratch.attentions);
  return scratch.attended.view(0, run.size());
}

// From attention's result to the choice of experts.
void Batch::route(Chain& chain, const LayerWeights& weights, RowRun run, RowsView attended) {
  const Kernels& kernel = kernels(config_.arithmetic);
  const PackedMatrix& matrix = weights.attention_output_;
  Scratch& scratch = chain.scratch<Scratch>();
  scratch.quantized.reshape(run.size(), matrix.inputs);
  scratch.logits.reshape(run.size(), weights.router_.outputs);
  const QuantizedRow* const quantized = scratch.quantized.data();
  chain.each_row(run.size(), matrix.inputs, [=, &kernel, width = matrix.inputs](size_t from, size_t to) {
    kernel.quantize_attended({attended[from], to - from, attended.stride}, width, &quantized[from]);
  });
  multiply_onto(chain, kernel, {matrix, quantized, run.size(), residuals_[run.first], config_.hidden});
  const auto normalize = [=, this, &weights](size_t from, size_t to) {
    normalize_for_experts(weights, run.part(from, to));
  };
  chain.each_row(run.size(), 3 * config_.hidden, normalize, reads_of(weights.expert_gains_));
  if (config_.is_dense(weights.layer())) return;

  const Product logits{weights.router_,   &dense_inputs()[run.first], run.size(),
                       scratch.logits[0], scratch.logits.width(),     OutputKind::kLogits};
  multiply_by_rows(chain, kernel, logits);
  const Router router{config_.experts, config_.experts_per_token, weights.preferences_.data(),
                      config_.expert_groups};
  chain.each_row(run.size(), 8 * config_.experts, [=, this, &kernel](size_t from, size_t to) {
    kernel.route({logits.out + from * logits.out_stride, to - from, logits.out_stride}, router,
                 choices_[run.first + from]);
  });
}

void Batch::normalize_for_experts(const LayerWeights& weights, RowRun run) {
  const auto normalize_into = [&](const QuantizedRows& inputs) {
    kernels(config_.arithmetic)
        .normalize(residuals_.view(run.first, run.size()),
                   {weights.expert_gains_.data(), config_.norm_epsilon}, config_.hidden, &inputs[run.first]);
  };
  normalize_into(dense_inputs());
  if (config_.expert_outliers > 0 && !config_.is_dense(weights.layer())) normalize_into(expert_inputs_);
}

}  // namespace moehub
