#pragma once

#include "engine/cache/block_disk.h"
#include "engine/cache/stream_cache.h"

namespace moehub {

// Chooses what a primary puts on its disk: the full layers of every block, and the window layers of the
// landmarks and of the stream's last two *checkpoints*, from which it goes on after a restart.
class Checkpoints {
 public:
  Checkpoints(const ModelConfig& config, BlockDisk& disk);

  // A step has added `rows` rows.
  void note_step(StreamCache& cache, uint32_t rows, bool is_inside_prompt, Micros now);
  // Its stream is about to leave this runner.
  void note_end(StreamCache& cache, Micros now);

 private:
  void save(StreamCache& cache, uint32_t blocks, Micros now);
  void forget(const StreamCache& cache, uint32_t blocks, uint32_t next_blocks);

  BlockDisk& disk_;
  // In positions. Checkpoints are at their multiples, so that those of all spans meet.
  uint32_t stride_;
  uint32_t stride_inside_prompts_;
};

}  // namespace moehub
