#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "engine/context.h"
#include "engine/holdings.h"
#include "engine/prefix_store.h"
#include "engine/room_queue.h"
#include "engine/stream_cache.h"

namespace moehub {

// A runner's attention caches and the memory that they lease. A cache in use is never evicted.
class CacheTable {
 public:
  CacheTable(const EngineContext& context, Holdings& holdings);

  CachePtr find(const StreamId& id, PartId span) const;
  // Finds the cache or leases it. Null if the span is not held, there is no room, or `stamp` was released.
  CachePtr open(const StreamId& id, PartId span, uint32_t capacity, Stamp stamp, Micros now);
  // The newest stamp that has been run or released here.
  Stamp newest(const StreamId& id) const;
  // Marks the caches as used. True if one has a step to run here, and its span is being worked on.
  bool renew(const StreamId& id, Micros now);
  void release(const Release& release, Micros now);
  Located locate(const Locate& question);

  // Acts on Step::prefix. The cache must not be running.
  void take_prefix(StreamCache& cache, const PrefixKey& key, uint32_t length);
  // Keeps a copy of StreamCache::prefix_to_keep once its rows are here.
  void keep_prefix(StreamCache& cache);

  // Frees what nobody has used for a long time. Returns when to be called again.
  Micros sweep(Micros now);

 private:
  // Stays for a while after a release, so that late messages lease nothing.
  struct Stream {
    boost::container::small_vector<CachePtr, 1> caches;
    Stamp released;
    Micros released_at = 0;
  };

  uint64_t bytes_for(PartId span, uint32_t capacity) const;
  bool has_room(uint64_t bytes);
  CacheRows make_rows(PartId span, uint32_t capacity) const;
  void retire(StreamCache& cache);
  void trim_prefixes();

  EngineContext context_;
  Holdings& holdings_;
  Micros patience_us_;
  // Flat, because every message looks here with cold caches: chasing nodes took 5% of a worker.
  boost::unordered_flat_map<StreamId, Stream, std::hash<StreamId>> streams_;
  PrefixStore prefixes_;
  RoomQueue room_queue_{patience_us_};
  Micros next_sweep_ = 0;
  bool short_of_room_ = false;
};

}  // namespace moehub
