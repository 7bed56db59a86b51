#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "engine/audit/stream_checks.h"
#include "engine/context.h"
#include "engine/head/split_head.h"
#include "engine/hub/mask_queue.h"
#include "model/sampler.h"
#include "protocol/driving.h"

namespace moehub {

// Turns the last layer's rows into tokens and scores, and sends those to be saved. Where no runner has
// drawn the token, it uses the hub's own head, or the workers' if the layout splits it.
class TokenMaker {
 public:
  struct Callbacks {
    std::function<void(HubStream&, Finish, Micros now)> on_token;  // it may erase the stream
    std::function<void(HubStream&, Micros now)> on_rows_lost;      // they must be computed again
    std::function<void(const HubStream&)> on_early_mask;
    std::function<bool(const HubStream&, const CheckOutcome&, Micros now)>
        may_go_on;  // after its doubted tokens
  };

  TokenMaker(const EngineContext& context, const HeadWeights& head, HubStreams& streams,
             const RouteTable& routes, HubReport& report, Callbacks callbacks);

  void add(HubStream& stream, ByteView last_row, Guess guess);
  // Instead, for tokens that the runner has drawn.
  void accept(const HubStream& stream, ByteView last_row, std::span<const uint32_t> entries,
              const Guess& guess, Micros now);
  // While its step is under way.
  void find_mask_early(const HubStream& stream) { masks_.add(stream, {}); }
  // `rows` end at position `end`, which the stream has yet to confirm. False if earlier ones are missing.
  [[nodiscard]] bool score_prompt(const HubStream& stream, ByteView rows, uint32_t end);
  // False if the message is another's.
  bool take(const Envelope& envelope);
  // Returns when to call it again.
  Micros poll();
  const MaskQueue& masks() const { return masks_; }
  // When a row of any prompt last got its score.
  Micros scored_at() const { return scored_at_; }

 private:
  // A stream that has since begun to recover computes its rows again, so those with void tickets are dropped.
  struct Row {
    Ticket ticket;
    uint32_t position = 0;  // of the token that it gives
    Micros queued_at = 0;
    Bytes hidden;
    bool is_redraw = false;              // as in Matcher
    uint32_t guessed = 0;                // the tokens of its step's guess that it follows
    std::shared_ptr<const Guess> guess;  // if that has any
  };

  void on_mask(const HubStream& stream, ByteView last_row);
  void queue(const HubStream& stream, uint32_t position, ByteView hidden, uint32_t guessed = 0);
  // For the first rows of `line`.
  std::span<const Draw> draws_for(std::deque<Row>& line, size_t most);
  void draw_here(std::deque<Row>& line);
  Micros draw_at_workers();
  // False if all its tickets were void.
  bool send_batch(std::deque<Row>& line);
  Micros gathered_at() const;
  // True if the token bears out the guess, so that the next guessed row counts too.
  bool hand_over(const Row& row, ByteView hidden, const Guess* guess, std::span<const uint32_t> entry,
                 Micros now);
  // Compares whatever is doubted of the stream's next entry, and sends the rest to be saved. Only a token's
  // entry may finish it, unless its check does not let it go on.
  Finish take_entry(HubStream& stream, std::span<const uint32_t> entry, ByteView hidden, Micros now);
  void send_made();

  EngineContext context_;
  const HeadWeights& head_;
  HubStreams& streams_;
  HubReport& report_;
  Callbacks callbacks_;
  size_t row_bytes_;
  MaskQueue masks_;
  // A stream's rows are all in one of these lines at a time, in order.
  std::deque<Row> to_draw_;
  std::deque<Row> to_score_;
  Sampler sampler_;
  SplitHead split_head_;
  std::deque<std::vector<Row>> batches_;  // as in `split_head_`
  size_t batches_until_scored_ = 0;       // the last of so many is the one with scores
  Micros scored_at_ = 0;

  std::vector<Draw> draws_;
  std::vector<uint32_t> words_;
  HeadReply reply_;
  TokensMade made_;
};

}  // namespace moehub
