#pragma once

#include <deque>
#include <list>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "engine/cache/cache_desk.h"
#include "engine/ranks.h"
#include "engine/runner/token_drawer.h"

namespace moehub {

// A batch from its arrival until its last step has been run or refused.
struct OpenBatch {
  StepBatch batch;
  Micros arrived = 0;
  Micros began = kNever;
  uint32_t unfinished = 0;
  std::vector<bool> refused;  // by step
  bool may_be_reused = true;
};

// The rows of one step that are still to be computed.
struct QueuedStep {
  std::list<OpenBatch>::iterator open;
  uint32_t index = 0;
  CachePtr cache;
  uint32_t position = 0;
  uint32_t end = 0;
  std::span<uint8_t> hidden;  // inside the batch: the inputs, and then the outputs
  Ranking ranking;
  Guess* guess = nullptr;  // inside the batch; its rows follow `end`

  const Step& step() const { return open->batch.steps[index]; }
  std::span<const Token> guessed() const { return guess ? guess->tokens : std::span<const Token>(); }
  uint32_t rows() const { return end - position + guessed().size(); }
  // Those that are left for a later pass.
  uint32_t later_rows() const { return step().position + step().count - end; }
  // As far as the runner knows, which is to within a block.
  uint32_t rows_of_prompt_after() const {
    const uint32_t named = cache->rows().lease().blocks().size() * kBlockRows;
    return std::max(named, end + later_rows() + open->batch.is_inside_prompt) - end;
  }
  // Of the last span: a token may be drawn from its last row.
  bool needs_output() const { return !open->batch.is_inside_prompt && later_rows() == 0; }
};

// Takes in batches, has their steps wait until they can run, and sends each batch on when it is whole. A
// cache has one step ready at a time, and its next then joins the back of the line, so prompts take turns.
class StepQueue {
 public:
  StepQueue(const EngineContext& context, Holdings& holdings, CacheDesk& caches);

  // False if the message is another's.
  bool on_message(const Envelope& envelope);
  // Call it after finishing steps and before taking any. It has their tokens drawn, and lines up the next.
  void poll(Micros now);
  bool needs_a_poll() const { return drawer_.needs_a_poll(); }
  // Streams whose tokens are being drawn here, and which are all but sure to be in the line next.
  uint32_t drawing() const { return drawer_.streams(); }
  // If the runner gathers: the streams that have left the first span since then, and whose next step is to
  // come from their hub.
  std::vector<CacheName> expected_from_hubs(Micros since) const;
  // Steps so far that have followed a draw without their hub.
  uint64_t steps_gone_on() const { return steps_gone_on_; }
  uint32_t ready_rows(bool decoding) const { return line(decoding).rows; }
  const std::deque<QueuedStep>& ready_steps(bool decoding) const { return line(decoding).steps; }
  // Those of the first batch in the decoding line. Batches that shared a pass would stay together at every
  // later span and leave the others idle, so only the tiny ones are added.
  uint32_t leading_rows() const;
  // Of the first step in the line, which must not be empty.
  PartId next_span(bool decoding) const;
  // Appends ready steps of `span` until they have `rows` rows or more. Returns how many. A piece is
  // cut to what a cache's rings can take at once.
  uint32_t take(PartId span, bool decoding, uint32_t rows, std::vector<QueuedStep>& out, Micros now);
  // Leaves all but the first `rows` of a step that was taken for a later pass.
  void shorten(QueuedStep& step, uint32_t rows) const;
  // For a step that was taken, once its cache has the result.
  void finish(const QueuedStep& step, Micros now);
  void refuse(const QueuedStep& step, Micros now);
  // For a cache that something else has kept busy.
  void end_step(const CachePtr& cache, Micros now);
  bool has_pieces() const;
  std::vector<uint64_t> serials_of(Address hub) const;
  void drop_buffers();
  // The most that any piece here asks for.
  uint32_t prompt_share() const;

 private:
  struct Line {
    std::deque<QueuedStep> steps;
    uint32_t rows = 0;
  };

  struct Away {
    CachePtr cache;
    Stamp stamp;
    Micros left_at = 0;

    bool is_awaited() const { return !cache->is_retired() && cache->newest() == stamp; }
  };

  Line& line(bool decoding) { return decoding ? decoding_ : pieces_; }
  const Line& line(bool decoding) const { return decoding ? decoding_ : pieces_; }
  bool is_well_formed(const StepBatch& batch) const;
  StepBatch& spare_batch();
  void open_spare_batch(Micros now);
  void go_on(StepBatch& next, Micros now);
  void begin(QueuedStep step, Micros now);
  void line_up(QueuedStep step, Micros now);
  void put_back_rest(QueuedStep step);
  void count_finished(std::list<OpenBatch>::iterator open, Micros now);
  void send_on(OpenBatch& open, Micros now);

  EngineContext context_;
  CacheDesk& caches_;
  size_t row_bytes_;
  TokenDrawer drawer_;
  uint64_t steps_gone_on_ = 0;
  std::vector<Away> away_;
  std::list<OpenBatch> open_;
  std::list<OpenBatch> spare_;
  Line decoding_;
  Line pieces_;
  boost::unordered_flat_map<const StreamCache*, std::deque<QueuedStep>> behind_busy_caches_;
  std::vector<CachePtr> opened_;
};

}  // namespace moehub
