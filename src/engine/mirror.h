#pragma once

#include <deque>
#include <map>

#include "engine/context.h"
#include "engine/stream_cache.h"
#include "engine/tuning.h"

namespace moehub {

// Keeps the other runner of each hop supplied with cache rows, without gaps. New rows go out with each step.
// A peer that is behind is caught up a few acknowledged chunks at a time, so that steps never queue behind
// bulk.
class Mirror {
 public:
  Mirror(const EngineContext& context, const Tuning& tuning);

  // True if `peer` has been sent every row before `position`.
  static bool is_current(const StreamCache& cache, Address peer, uint32_t position);

  // Tells `peer` that we have run `step`, with its `new_rows` if it is current.
  void after_step(const CachePtr& cache, const Step& step, ByteView new_rows, Address peer, Micros now);
  // `cache` is null if we cannot keep a copy.
  void on_rows(Address from, const MirrorRows& rows, StreamCache* cache);
  void on_length(Address from, const MirrorLength& answer, const CachePtr& cache, Micros now);
  // `peer` holds a step that we are to run, and listens for us.
  void note_standby(Address peer, Micros now);
  // Call after each stretch of work. Tells the standbys that have heard nothing lately.
  // Returns when it would next have to.
  Micros show_life(Micros now);
  Micros poll(Micros now);

 private:
  struct Chunk {
    CachePtr cache;
    Micros answer_due = 0;
  };
  struct Peer {
    std::deque<CachePtr> behind;
    std::deque<Chunk> unanswered;  // oldest first, at most one a cache
    Micros last_needed = 0;        // when it last stood by for a step of ours
    Micros last_sent = 0;
  };

  void catch_up(const CachePtr& cache, Micros now);
  void send_chunk(StreamCache& cache);
  void send_and_ask(const StreamCache& cache, uint32_t from, uint32_t to);

  EngineContext context_;
  Micros patience_us_;
  Micros quiet_us_;
  std::map<Address, Peer> peers_;
  Bytes exported_;
};

}  // namespace moehub
