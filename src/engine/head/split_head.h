#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "engine/audit/samples.h"
#include "engine/head/head_holders.h"
#include "engine/peers/usual_time.h"
#include "model/token_search.h"
#include "model/weights.h"

namespace moehub {

// A hub's side of an output head that the workers hold. It takes batches of rows through their TokenSearches,
// with one call to each holder for each exchange, and hands a late holder's slice to another.
class SplitHead {
 public:
  using Entries = std::vector<std::vector<uint32_t>>;  // by row, as AnswerLayout describes them

  SplitHead(const EngineContext& context, const HeadWeights& head, const RouteTable& routes);

  // How many rows a batch should have at most, and whether one may begin. The workers keep their logits.
  size_t batch_rows() const;
  bool has_room() const;
  // What it usually takes until the workers have computed a batch's logits.
  Micros product_us() const { return with_rows_.mean(); }

  // Begins with as many of `draws` as fit in a message, at least one, and counts them. It keeps no reference.
  size_t begin(std::span<const Draw> draws);
  void on_reply(Address from, HeadReply& reply);
  // Returns when to call it again.
  Micros poll();
  // The oldest batch's entries, once it has ended. There are none if it failed, as when a span is lost.
  std::optional<Entries> take_ended();

 private:
  struct Slice : HeadHolders::Slice {
    std::vector<std::optional<Steering>> steerings;
    std::vector<uint32_t> awaited_rows;
    bool was_sent_rows = false;  // in the latest call
    uint32_t timeouts = 0;       // in this exchange
    Micros asked_at = 0;
  };
  struct Batch {
    uint64_t serial = 0;
    Bytes inputs;
    std::vector<TokenSearch> searches;  // by row
    std::vector<Slice> slices;          // none once it has ended
    std::vector<SliceAnswer> answers;   // by row, then slice
    uint32_t exchange = 0;
    Micros exchange_began = 0;
    size_t awaited_slices = 0;
    std::optional<Micros> longest_answer_us;  // in this exchange
  };

  void begin_exchange(Batch& batch);
  void end_exchange(Batch& batch);
  void ask(const Batch& batch, Slice& slice, bool with_rows);
  bool take_answers(Batch& batch, Slice& slice, std::vector<SliceAnswer>& answers);
  Micros late_at(const Batch& batch, const Slice& slice) const;
  void hand_on(Batch& batch, Slice& slice);

  EngineContext context_;
  const HeadWeights& head_;
  const RouteTable& routes_;
  HeadHolders holders_;
  TokenChoice choice_;
  SearchSampling sampling_{context_};
  QuantizedRows inputs_;
  std::deque<Batch> batches_;  // by serial, with none missing
  uint64_t next_serial_;
  uint32_t widest_slice_;  // of the last batch
  // Of calls.
  UsualTime with_rows_;
  UsualTime without_rows_;
  uint32_t routes_version_ = 0;
  Micros next_look_ = kNever;
};

}  // namespace moehub
