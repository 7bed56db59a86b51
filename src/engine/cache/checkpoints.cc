#include "engine/cache/checkpoints.h"

#include "base/check.h"
#include "plan/cost_model.h"

namespace moehub {

// Writing takes as long for a light model, whose arithmetic is much quicker.
Checkpoints::Checkpoints(const ModelConfig& config, BlockDisk& disk)
    : disk_(disk), stride_((is_heavy(config) ? 1 : 2) * kBlockRows), stride_inside_prompts_(4 * kBlockRows) {}

void Checkpoints::note_step(StreamCache& cache, uint32_t rows, bool is_inside_prompt, Micros now) {
  const uint32_t length = cache.rows().length();
  const uint32_t past = length % (is_inside_prompt ? stride_inside_prompts_ : stride_);
  // A prompt's last piece makes up for those before it.
  if (past < rows || (rows > 1 && !is_inside_prompt)) save(cache, (length - past) / kBlockRows, now);
}

void Checkpoints::note_end(StreamCache& cache, Micros now) {
  if (cache.lease().rank() == Rank::kPrimary) save(cache, cache.rows().length() / kBlockRows, now);
  for (const uint32_t blocks : cache.checkpoints) forget(cache, blocks, UINT32_MAX / kBlockRows);
}

void Checkpoints::save(StreamCache& cache, uint32_t blocks, Micros now) {
  MOEHUB_CHECK(blocks <= cache.lease().blocks().size());
  const uint32_t first_window = cache.rows().shape().first_window_block(blocks);
  for (Block* block : cache.lease().blocks().first(blocks)) {
    disk_.save(block->halves[kFullLayers], cache.claimant(), now);
    if (block->is_landmark || block->number >= first_window)
      disk_.save(block->halves[kWindowLayers], cache.claimant(), now);
  }
  auto& [earlier, latest] = cache.checkpoints;
  if (blocks <= latest) return;
  forget(cache, earlier, latest);
  earlier = std::exchange(latest, blocks);
}

// Of a checkpoint's window, what the next does not need.
void Checkpoints::forget(const StreamCache& cache, uint32_t blocks, uint32_t next_blocks) {
  const SpanShape& shape = cache.rows().shape();
  for (uint32_t number = shape.first_window_block(blocks);
       number < std::min(blocks, shape.first_window_block(next_blocks)); ++number) {
    Block& block = *cache.rows().lease().blocks()[number];
    if (!block.is_landmark) disk_.erase(block.halves[kWindowLayers]);
  }
}

}  // namespace moehub
