#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/result.h"
#include "model/embedding.h"
#include "model/layers.h"
#include "model/tensor_source.h"
#include "model/weights.h"
#include "plan/layout.h"

namespace moehub {

// What a runner needs to draw tokens and go on.
struct DrawingWeights {
  OutputHead head;
  StoredEmbedding embedding;
};

// One part's weights, with an element for each of its layers. A shard has no `layers`, and a span has
// `experts` only in the spans layout.
struct PartWeights {
  std::vector<LayerWeights> layers;
  std::vector<ExpertWeights> experts;
  uint32_t trial_expert_ns = 0;                   // this machine's pace with them, if it was tried
  HeadShare head;                                 // of a span, if the head is split
  std::shared_ptr<const DrawingWeights> drawing;  // of the last span, if runners_draw()
};

// Blocks while it reads the layers on up to `threads` threads, any of which may call `on_layer_loaded`.
Result<std::shared_ptr<PartWeights>> load_part(const TensorSource& source, const Layout& layout, PartId part,
                                               unsigned threads = 1,
                                               const std::function<void()>& on_layer_loaded = {});

// What one lane holds and how hard it is used. Only that lane's thread may touch it.
struct Holdings {
  struct Part {
    std::shared_ptr<const PartWeights> weights;  // set to serve the part, reset to stop
    uint32_t streams = 0;                        // with a cache for this span, mirrors included
    uint64_t rows = 0;                           // computed so far
    uint64_t busy_us = 0;
  };

  explicit Holdings(const Layout& layout) : parts(layout.part_count()) {}
  bool holds(PartId part) const { return part < parts.size() && parts[part].weights; }

  std::vector<Part> parts;
  uint64_t cache_capacity_bytes = 0;  // set by the owner, at any time
  uint64_t cache_leased_bytes = 0;    // to streams; kept blocks use what is left
  uint64_t cache_kept_bytes = 0;      // that no stream is using
  uint64_t checkpoint_bytes = 0;      // on disk
  bool draining = false;              // set by the owner, which then waits for every cache to go
};

}  // namespace moehub
