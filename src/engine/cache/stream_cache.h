#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include <boost/smart_ptr/local_shared_ptr.hpp>

#include "engine/cache/cache_rows.h"

namespace moehub {

// All that a runner has for one span of one stream. Queues share it, and skip it once it is retired.
//
// A step takes it through begin_step(), lend() and end_step(). No rows are imported from the first to the
// last, and between the last two only the pass's thread touches them.
class StreamCache {
 public:
  StreamCache(const CacheName& name, PartId span, CacheRows rows, Stamp newest)
      : name_(name), span_(span), rows_(std::move(rows)), newest_(newest) {}

  const CacheName& name() const { return name_; }
  PartId span() const { return span_; }
  const CacheRows& rows() const { return rows_; }
  bool is_retired() const { return is_retired_; }
  bool is_busy() const { return stage_ != Stage::kIdle; }
  bool is_lent() const { return stage_ == Stage::kLent; }

  // The newest stamp that has been seen here, in a step or in mirrored rows.
  Stamp newest() const { return newest_; }
  Micros last_used() const { return last_used_; }
  void note_use(Stamp stamp, Micros now);

  // Where a step may start, up to rows().length().
  uint32_t earliest() const;
  bool can_step(uint32_t position) const { return earliest() <= position && position <= rows_.length(); }

  void begin_step();
  // The step can be taken here, or starts from position 0, which needs no rows. If this span's outputs for
  // its first rows are still kept, they replace those rows of `hidden`, and their number is returned.
  uint32_t prepare_step(const Step& step, std::span<uint8_t> hidden);
  SpanCache* lend(uint32_t end);
  // The step has made `outputs` for the positions before `end`. The last `outputs_to_keep` rows are kept, so
  // that a prompt can step back further than the rings reach.
  void note_result(uint32_t end, ByteView outputs, size_t row_bytes, uint32_t outputs_to_keep);
  void end_step();

  // False if the rows would leave a gap, or a step is under way.
  bool import_block(RowBlock block, ByteView rows);
  // Not while lent.
  void start_from_prefix(const CacheRows& kept, const KeptPrefix& prefix);
  void replace_rows(CacheRows rows);
  const std::optional<KeptPrefix>& first_prefix() const { return first_prefix_; }

  // Gives up the rows, unless a pass has them: then they go at end_step().
  CacheRows retire();

 private:
  enum class Stage : uint8_t { kIdle, kBusy, kLent };

  CacheName name_;
  PartId span_;
  Stage stage_ = Stage::kIdle;
  bool is_retired_ = false;
  CacheRows rows_;
  Stamp newest_;
  Micros last_used_ = 0;
  uint32_t kept_outputs_ = 0;  // for the positions just before rows_.length()
  Bytes outputs_;
  std::optional<KeptPrefix> first_prefix_;
};

// Only the lane may copy one. An atomic count would wait, several times a step, for all earlier stores to
// cold lines.
using CachePtr = boost::local_shared_ptr<StreamCache>;

}  // namespace moehub
