#pragma once

#include <array>
#include <map>

#include "engine/context.h"
#include "engine/hub/hub_stream.h"
#include "protocol/scheduling.h"

namespace moehub {

// The streams whose rows go in pieces: replays, and a line for each kind of prompt, which keeps to its
// allowance. In a line, streams with a reader go first, then the cheapest. Each of these is a handicap in
// rows that others may send meanwhile, so none waits for ever.
class PieceQueue {
 public:
  PieceQueue(const EngineContext& context, const HubStreams& streams);

  void add(const HubStream& stream);
  void allow(const Allowance& allowance, Micros now);
  // The next stream that may send a piece, or null. The caller sends it, and then calls note_sent().
  HubStream* next(Micros now);
  void note_sent(const HubStream& stream, uint32_t rows);
  void note_back(const Ticket& ticket, uint32_t rows, Micros now);
  bool has_replay_waiting() const { return is_full() && !lines_[kReplays].by_turn.empty(); }
  // As in StepBatch.
  uint8_t rank_of(const HubStream& stream) const;

  // Fills in what has happened since the last call.
  void report(HubLoad& load, Micros now);
  void add_streams_of(PromptKind kind, std::vector<StreamId>& ids) const;

 private:
  static constexpr size_t kReplays = kPromptKinds;

  struct Line {
    std::multimap<uint64_t, Ticket> by_turn;
    uint64_t rows_sent = 0;
    uint32_t rows_away = 0;
    float allowed_rows = kUnlimitedRows;
    float credit_rows = 0;  // from having had fewer away than that, or below 0 from more
    float row_us = 0;       // since the last report
    bool is_held = false;   // likewise
  };
  struct Away {
    size_t line = 0;
    uint32_t rows = 0;
  };

  bool is_full() const { return rows_away_ >= most_rows_away_; }
  bool may_send(const HubStream& stream) const;
  Ticket* first_in(Line& line);
  HubStream* give_turn_to_most_urgent(Line& line, Ticket& first);
  void advance(Micros now);

  const HubStreams& streams_;
  Tuning tuning_;
  uint32_t most_rows_away_;
  std::array<Line, kPromptKinds + 1> lines_;
  size_t chosen_line_ = 0;  // by the last next()
  std::map<Ticket, Away> away_;
  uint32_t rows_away_ = 0;
  uint32_t prompts_done_ = 0;
  Micros advanced_at_ = 0;
  Micros reported_at_ = 0;
};

}  // namespace moehub
