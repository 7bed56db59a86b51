#pragma once

#include <deque>
#include <map>

#include "engine/cache/cache_table.h"

namespace moehub {

// Keeps the mirrors of each hop supplied with cache rows, and takes the rows that other primaries send. New
// rows of all streams gather for a moment and leave in one message, with no answer. A mirror that finds a gap
// says so, and is caught up a few acknowledged chunks at a time, so that steps never queue behind bulk.
// It first gets the blocks' names, and is sent none that it has kept.
class Mirror {
 public:
  Mirror(const EngineContext& context, CacheTable& caches) : context_(context), caches_(caches) {}

  // `rows` are those of `block`, which the step has just computed.
  void add(const CachePtr& cache, const Step& step, const Hop& hop, RowBlock block, SealedRows rows,
           Micros now);
  void on_rows(Address from, const MirrorRows& message, Micros now);
  void on_length(Address from, const MirrorLength& answer, Micros now);
  void on_link_down(Address peer) { peers_.erase(peer); }
  void drop_buffers() {
    for (auto& [address, peer] : peers_) peer.rows.shrink_to_fit();
  }
  // Exports only from caches that are not lent, so call it between finishing passes and starting the next.
  // The next poll() sends all rows that wait.
  void hurry();
  Micros poll(Micros now);

 private:
  // A cache of which a peer lacks rows.
  struct Lag {
    enum class State : uint8_t { kQueued, kChunkSent, kLastChunkSent, kRefused };

    CachePtr cache;
    Stamp stamp;
    bool is_spare = false;
    State state = State::kQueued;
    uint32_t length = 0;  // that the peer has
    bool has_names = false;
    size_t unanswered_bytes = 0;
    Micros until = kNever;  // it is forgotten then, and the next gap starts it again
  };
  struct Peer {
    // `own` are the entry's rows, at the end of `rows`.
    void add_entry(MirrorEntry entry, SealedRows own);

    std::vector<MirrorEntry> entries;
    Bytes rows;
    Bytes parities;  // by entry
    std::vector<CachePtr> marked;
    Micros send_at = kNever;
    std::map<const StreamCache*, Lag> lags;
    std::deque<CachePtr> queued;
    size_t unanswered_bytes = 0;
    Micros next_expiry = kNever;
  };

  static void expire_lags(Peer& peer, Micros now);
  // True if another could follow at once.
  static bool add_next_chunk(Peer& peer, Micros now);
  static void add_chunk(Peer& peer, Lag& lag, Micros now);
  void send(Address address, Peer& peer);

  EngineContext context_;
  CacheTable& caches_;
  std::map<Address, Peer> peers_;
  std::vector<CachePtr> opened_;
};

}  // namespace moehub
