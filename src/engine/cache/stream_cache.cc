#include "engine/cache/stream_cache.h"

#include <utility>

#include "base/check.h"
#include "base/flipped_bit.h"
#include "base/probe.h"

namespace moehub {

void StreamCache::note_use(Stamp stamp, Micros now) {
  newest_ = std::max(newest_, stamp);
  last_used_ = now;
}

uint32_t StreamCache::earliest() const {
  return kept_outputs_ == 0 ? rows_.earliest() : std::min(rows_.earliest(), rows_.length() - kept_outputs_);
}

void StreamCache::begin_step() {
  MOEHUB_CHECK(stage_ == Stage::kIdle);
  stage_ = Stage::kBusy;
}

bool StreamCache::confirm(std::span<const Token> tokens, uint32_t end) {
  MOEHUB_CHECK(stage_ == Stage::kBusy);
  if (!rows_.confirm(tokens, end)) return false;
  drop_outputs();
  return true;
}

uint32_t StreamCache::prepare_step(const Step& step, std::span<uint8_t> hidden) {
  MOEHUB_CHECK(stage_ == Stage::kBusy);
  if (!can_step(step.position)) {
    MOEHUB_CHECK(step.position == 0);
    MOEHUB_PROBE("engine.cache_restarted");
    take_blocks(0);
  }
  next_position_ = step.position;
  const uint32_t behind = rows_.length() - step.position;
  if (behind == 0 || behind > kept_outputs_) return 0;
  MOEHUB_PROBE("engine.outputs_reused");
  const size_t row_bytes = hidden.size() / step.count;
  const uint32_t known = std::min(behind, step.count);
  std::copy_n(outputs_.end() - behind * row_bytes, known * row_bytes, hidden.begin());
  if (!outputs().is_intact()) report_flipped_bit("the outputs that a prompt's cache keeps");
  next_position_ += known;
  return known;
}

SpanCache* StreamCache::lend(uint32_t end, std::span<const Token> guessed) {
  MOEHUB_CHECK(stage_ == Stage::kBusy);
  MOEHUB_CHECK(next_position_ < end && rows_.can_reach(end));
  // Or the first row would attend to positions that are not here.
  MOEHUB_CHECK(rows_.earliest() <= next_position_ && next_position_ <= rows_.length());
  stage_ = Stage::kLent;
  SpanCache* storage = rows_.prepare_to_write(next_position_, end);
  if (!guessed.empty()) rows_.prepare_to_guess(end, guessed);
  storage->prefetch_tables(std::exchange(next_position_, end));
  return storage;
}

void StreamCache::note_result(uint32_t end, ByteView outputs, size_t row_bytes, uint32_t outputs_to_keep) {
  MOEHUB_CHECK(is_lent());
  stage_ = Stage::kBusy;
  if (is_retired_) return;
  const uint32_t added = end - std::min(end, rows_.length());
  rows_.note_written(end);
  if (added == 0) return;
  if (outputs_to_keep == 0) return drop_outputs();
  outputs_idle_since_ = kNever;
  kept_outputs_ = std::min(kept_outputs_, outputs_to_keep);
  // Seldom, since it moves the rest.
  if (outputs_.size() > 2 * kept_outputs_ * row_bytes) {
    const auto first_kept = outputs_.end() - kept_outputs_ * row_bytes;
    outputs_parity_ ^= seal({outputs_.begin(), first_kept}).parity;
    outputs_.erase(outputs_.begin(), first_kept);
  }
  outputs_parity_ ^= seal(outputs.last(added * row_bytes)).parity;
  outputs_.insert(outputs_.end(), outputs.end() - added * row_bytes, outputs.end());
  kept_outputs_ += added;
}

void StreamCache::age_outputs(Micros now, Micros limit) {
  outputs_idle_since_ = std::min(outputs_idle_since_, now);
  if (!is_busy() && now - outputs_idle_since_ >= limit) drop_outputs();
}

void StreamCache::drop_outputs() {
  kept_outputs_ = outputs_parity_ = 0;
  outputs_ = Bytes();  // `= {}` would keep the capacity
}

void StreamCache::end_step() {
  MOEHUB_CHECK(stage_ == Stage::kBusy);
  stage_ = Stage::kIdle;
  if (is_retired_) rows_.drop_pages();
}

bool StreamCache::import_block(RowBlock block, SealedRows rows) {
  if (block.to <= rows_.length()) return true;
  if (is_busy() || !rows_.import_block(block, rows)) return false;
  drop_outputs();
  return true;
}

void StreamCache::take_blocks(uint32_t count, bool with_window_layers) {
  MOEHUB_CHECK(!is_lent());
  rows_.take_blocks(count, with_window_layers);
  if (with_window_layers) lease().mark_landmark(count);
  drop_outputs();
}

bool StreamCache::add_names(const Outline& outline) {
  created_wall_ = outline.created_wall;
  flex_ = outline.flex;
  prompt_blocks_ = outline.prompt_blocks;
  const size_t before = lease().blocks().size();
  const bool fits = lease().add_names(outline.first_block, outline.names);
  for (Block* block : lease().blocks().subspan(before)) block->is_vouched_for = true;
  lease().mark_landmark(prompt_blocks_);
  return fits;
}

Outline StreamCache::whole_outline() const {
  Outline outline{created_wall_, flex_, prompt_blocks_};
  for (const Block* block : rows_.lease().blocks()) outline.names.push_back(block->name);
  return outline;
}

void StreamCache::retire() {
  MOEHUB_CHECK(!is_retired_);
  is_retired_ = true;
  permit.reset();
  drop_outputs();
  lease().end();
  if (!is_busy()) rows_.drop_pages();
}

}  // namespace moehub
