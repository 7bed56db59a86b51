#pragma once

#include <map>

#include "engine/context.h"
#include "engine/hub/hub_stream.h"
#include "engine/tuning.h"

namespace moehub {

// The streams whose rows go in pieces: prompts and replays. Only so many positions are on their way at once,
// since more would only all finish later. Streams with a reader go first, then those that had begun, then the
// cheapest. Each of these is a handicap in time, so none waits for ever.
class PieceQueue {
 public:
  PieceQueue(const EngineContext& context, const HubStreams& streams);

  void add(const HubStream& stream, Micros now);
  // The next stream that may send a piece, or null. The caller sends it, and then calls note_sent().
  HubStream* next();
  void note_sent(uint32_t rows) { rows_away_ += rows; }
  void note_back(uint32_t rows) { rows_away_ -= rows; }
  // Call a few times a second. Fewer pieces then leave while running streams are late, but replays still do.
  void give_way(bool streams_are_late);
  // Streams are waiting for their turn, not only for their own pieces.
  bool is_full() const { return rows_away_ >= (replays_ > 0 ? most_rows_away_ : allowed_rows_away_); }
  bool has_replay_waiting() const { return is_full() && replays_ > 0; }

 private:
  struct Entry {
    Ticket ticket;
    bool is_replay = false;
  };

  const HubStreams& streams_;
  Tuning tuning_;
  uint32_t most_rows_away_;
  uint32_t allowed_rows_away_ = most_rows_away_;
  std::multimap<Micros, Entry> by_turn_;
  uint32_t rows_away_ = 0;
  uint32_t replays_ = 0;
};

}  // namespace moehub
