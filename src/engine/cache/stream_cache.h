#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include <boost/smart_ptr/local_shared_ptr.hpp>

#include "engine/cache/cache_rows.h"
#include "engine/context.h"
#include "engine/guess/drafter.h"
#include "protocol/permits.h"

namespace moehub {

// Orders streams alike on every runner, since driver numbers rise with time. The highest loses its room
// first.
using Juniority = std::pair<bool /*flex*/, uint64_t /*driver*/>;

// Its text grows with each token that is drawn here.
struct HeldPermit : Permit {
  uint32_t masked_position = 0;
  std::vector<uint64_t> mask;
  Drafter drafter;
  bool was_cut_short = false;
  bool is_in_use = false;  // by a draw, whose thread may be reading it
};

// All that a runner has for one span of one stream. Queues share it, and skip it once it is retired.
//
// A step takes it through begin_step(), lend() and end_step(). No rows are imported from the first to the
// last, and between the last two only the pass's thread touches them.
class StreamCache {
 public:
  StreamCache(const EngineContext& context, BlockStore& store, const CacheName& name, PartId span, Rank rank,
              Stamp newest)
      : name_(name),
        span_(span),
        newest_(newest),
        rows_(context.config, context.layout.spans[span], store, span, rank) {}

  const CacheName& name() const { return name_; }
  PartId span() const { return span_; }
  const CacheRows& rows() const { return rows_; }
  BlockLease& lease() { return rows_.lease(); }
  Claimant claimant() const { return {created_wall_, name_.stream}; }
  Juniority juniority() const { return {flex_, newest_.driver}; }
  bool is_retired() const { return is_retired_; }
  bool is_busy() const { return stage_ != Stage::kIdle; }
  bool is_lent() const { return stage_ == Stage::kLent; }

  // The newest stamp that has been seen here, in a step or in mirrored rows.
  Stamp newest() const { return newest_; }
  Micros last_used() const { return last_used_; }
  void note_use(Stamp stamp, Micros now);

  // False if they would leave a gap, or contradict those that it has.
  bool add_names(const Outline& outline);
  Outline whole_outline() const;

  // Where a step may start, up to rows().length().
  uint32_t earliest() const;
  bool can_step(uint32_t position) const { return earliest() <= position && position <= rows_.length(); }

  void begin_step();
  // Straight after that. As in CacheRows.
  bool confirm(std::span<const Token> tokens, uint32_t end);
  // The step can be taken here, or starts from position 0, which needs no rows. If this span's outputs for
  // its first rows are still kept, they replace those rows of `hidden`, and their number is returned.
  uint32_t prepare_step(const Step& step, std::span<uint8_t> hidden);
  // For the positions before `end`, and then for `guessed`, which rows().room_to_guess() must allow.
  SpanCache* lend(uint32_t end, std::span<const Token> guessed = {});
  // The step has made `outputs` for the positions before `end`. The last `outputs_to_keep` rows are kept, so
  // that a prompt can step back further than the rings reach.
  void note_result(uint32_t end, ByteView outputs, size_t row_bytes, uint32_t outputs_to_keep);
  void end_step();
  // Call now and then. Frees the kept outputs once no step has added to them for `limit`.
  void age_outputs(Micros now, Micros limit);
  SealedRows outputs() const { return {outputs_, outputs_parity_}; }
  size_t output_bytes() const { return outputs_.capacity(); }

  // False if the rows would leave a gap, or a step is under way.
  bool import_block(RowBlock block, SealedRows rows);
  // Not while lent.
  void take_blocks(uint32_t count, bool with_window_layers = true);

  // Ends its lease. Its pages go too, unless a step is under way: then they go at end_step().
  void retire();

  std::array<uint32_t, 2> checkpoints{};  // its last two, in blocks
  std::shared_ptr<HeldPermit> permit;

 private:
  enum class Stage : uint8_t { kIdle, kBusy, kLent };

  void drop_outputs();

  CacheName name_;
  PartId span_;
  Stage stage_ = Stage::kIdle;
  bool is_retired_ = false;
  Stamp newest_;
  Micros last_used_ = 0;
  uint32_t kept_outputs_ = 0;  // for the positions just before rows_.length()
  uint8_t outputs_parity_ = 0;
  Bytes outputs_;
  Micros outputs_idle_since_ = kNever;
  uint32_t next_position_ = 0;  // of the step under way
  uint32_t prompt_blocks_ = 0;
  Micros created_wall_ = 0;
  bool flex_ = false;
  CacheRows rows_;
};

// Only the lane may copy one. An atomic count would wait, several times a step, for all earlier stores to
// cold lines.
using CachePtr = boost::local_shared_ptr<StreamCache>;

}  // namespace moehub
