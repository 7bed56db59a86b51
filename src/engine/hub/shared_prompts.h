#pragma once

#include <map>
#include <vector>

#include "engine/hub/route_table.h"
#include "protocol/blocks.h"

namespace moehub {

// Tells the ushers which prompts and replays this hub is computing, and learns from them which blocks
// another stream will compute first, at this hub or any other.
class SharedPrompts {
 public:
  struct Forecast {
    uint32_t coming = 0;    // the positions that are worth waiting for now
    uint32_t promised = 0;  // the most that were, since it last began
    bool line_moves = false;
  };

  SharedPrompts(const EngineContext& context, const RouteTable& routes)
      : context_(context), routes_(routes) {}

  Address usher_of(const BlockName& first_block) const;
  // The usher answers this before any question that is sent to it afterwards.
  void begin(PromptBegun prompt);
  void note_progress(const StreamId& id, uint32_t positions, Micros now);
  // Its readers have been told that it is not stuck, and so will those of the prompts that wait for it.
  void note_in_line(const StreamId& id, Micros now);
  void end(const StreamId& id);
  Forecast forecast(const StreamId& id, Micros now) const;
  void on_answer(Address from, const BlocksComing& answer, Micros now);
  // Returns when to be called again.
  Micros poll(Micros now);

 private:
  struct Entry {
    PromptBegun prompt;
    Address usher;
    uint32_t done_blocks = 0;
    Forecast forecast;
    Micros answered_at = 0;
    uint32_t unanswered_words = 0;  // while it waits for another
    Micros moves_until = 0;
  };

  void send_progress(const Entry& entry, Micros now);
  void change_usher(Entry& entry, Micros now);

  EngineContext context_;
  const RouteTable& routes_;
  std::map<StreamId, Entry> entries_;
  Address shunned_;  // the last usher that stopped answering
  Micros shunned_until_ = 0;
  Micros next_word_ = 0;
};

}  // namespace moehub
