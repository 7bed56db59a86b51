#include "engine/cache/stream_cache.h"

#include <utility>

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

uint32_t StreamCache::prepare_step(const Step& step, std::span<uint8_t> hidden) {
  if (!can_step(step.position)) {
    MOEHUB_CHECK(step.position == 0);
    MOEHUB_PROBE("engine.cache_restarted");
    rows_.clear();
    kept_outputs_ = 0;
  }
  const uint32_t behind = rows_.length() - step.position;
  if (behind == 0 || behind > kept_outputs_) return 0;
  MOEHUB_PROBE("engine.outputs_reused");
  const size_t row_bytes = hidden.size() / step.count;
  const uint32_t known = std::min(behind, step.count);
  std::copy_n(outputs_.end() - behind * row_bytes, known * row_bytes, hidden.begin());
  return known;
}

SpanCache* StreamCache::lend(uint32_t end) {
  MOEHUB_CHECK(stage_ == Stage::kBusy);
  stage_ = Stage::kLent;
  return rows_.prepare_to_write(end);
}

void StreamCache::note_result(uint32_t end, ByteView outputs, size_t row_bytes, uint32_t outputs_to_keep) {
  stage_ = Stage::kBusy;
  if (end <= rows_.length()) return;
  const uint32_t added = end - rows_.length();
  rows_.note_written(end);
  if (outputs_to_keep == 0) {
    kept_outputs_ = 0;
    outputs_ = {};
    return;
  }
  kept_outputs_ = std::min(kept_outputs_, outputs_to_keep);
  // Seldom, since it moves the rest.
  if (outputs_.size() > 2 * kept_outputs_ * row_bytes)
    outputs_.erase(outputs_.begin(), outputs_.end() - kept_outputs_ * row_bytes);
  outputs_.insert(outputs_.end(), outputs.end() - added * row_bytes, outputs.end());
  kept_outputs_ += added;
}

void StreamCache::end_step() {
  stage_ = Stage::kIdle;
  if (is_retired_) rows_ = {};
}

bool StreamCache::import_block(RowBlock block, ByteView rows) {
  if (block.to <= rows_.length()) return true;
  if (is_busy() || !rows_.import_block(block, rows)) return false;
  kept_outputs_ = 0;
  return true;
}

void StreamCache::start_from_prefix(const CacheRows& kept, const KeptPrefix& prefix) {
  MOEHUB_CHECK(!is_lent());
  rows_.copy_from(kept, prefix.length);
  kept_outputs_ = 0;
  first_prefix_ = prefix;
}

void StreamCache::replace_rows(CacheRows rows) {
  MOEHUB_CHECK(!is_lent() && rows.bytes() == rows_.bytes());
  rows_ = std::move(rows);
  kept_outputs_ = 0;
}

CacheRows StreamCache::retire() {
  is_retired_ = true;
  kept_outputs_ = 0;
  return is_lent() ? CacheRows() : std::exchange(rows_, {});
}

}  // namespace moehub
