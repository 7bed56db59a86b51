#pragma once

#include <array>

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "engine/cache/checkpoints.h"
#include "engine/cache/prefix_store.h"
#include "engine/cache/room_promises.h"
#include "engine/cache/room_queue.h"
#include "engine/cache/stream_cache.h"
#include "engine/context.h"
#include "engine/holdings.h"

namespace moehub {

// A runner's attention caches and the memory that they lease. Streams that are saved come first, then
// first mirrors, then new requests, and then spare copies. A primary's copy is never evicted.
class CacheTable {
 public:
  enum class Copy : uint8_t { kPrimary, kMirror, kSpare };

  CacheTable(const EngineContext& context, Holdings& holdings, Checkpoints& checkpoints);

  CachePtr find(const CacheName& name, PartId span) const;
  // Finds the cache or leases it. Null if the span is not held, there is no room, or `stamp` was released.
  // The caller notes the use.
  CachePtr open(const CacheName& name, PartId span, uint32_t capacity, Stamp stamp,
                Copy copy = Copy::kPrimary);
  Room reserve(const Reserve& request, Micros now);
  PrefixesHeld hold_prefixes(const HoldPrefixes& request, Micros now);
  void unreserve(const Unreserve& order);
  void renew(const CacheName& name, Micros now);
  void release(const Release& release, Micros now);
  Located locate(const Locate& question, Micros now);

  // Starts the cache from the prefix's rows if they are kept and it lacks them. It must not be lent.
  void take_prefix(StreamCache& cache, const KeptPrefix& prefix, Micros now);
  // Keeps a copy of the prefix's rows if the cache has them. It must not be lent.
  void keep_prefix(const StreamCache& cache, const KeptPrefix& prefix, Micros now);

  // Frees what nobody has used for a long time. Returns when to be called again.
  Micros sweep(Micros now);

 private:
  struct Lease {
    CachePtr cache;
    PartId span = 0;
    Copy copy = Copy::kPrimary;
  };
  // Stays for a while after a release, so that late messages lease nothing.
  struct Stream {
    boost::container::small_vector<Lease, 1> leases;
    Stamp released;
    Micros released_at = 0;
  };

  uint64_t bytes_for(PartId span, uint32_t capacity) const;
  uint64_t newest_driver(const CacheName& name) const;
  // Counts as room what lesser copies have.
  bool has_room(uint64_t bytes, Copy copy);
  bool can_promise(uint64_t bytes);
  void evict_spares();
  void evict_mirrors();
  void set_copy(Lease& lease, Copy copy);
  uint64_t& bytes_of(Copy copy) { return bytes_by_copy_[static_cast<size_t>(copy)]; }
  CacheRows retire(Lease& lease);
  // Leaves `in_use` bytes alone, besides those that are leased.
  uint64_t room_for_prefixes(uint64_t in_use = 0) const;
  // Makes the room first, and copies nothing that could not be kept.
  void copy_as_prefix(PartId span, const CacheRows& rows, const KeptPrefix& prefix, uint64_t room,
                      Micros now);
  void trim_prefixes() { prefixes_.shrink_to(room_for_prefixes()); }

  EngineContext context_;
  Holdings& holdings_;
  Checkpoints& checkpoints_;
  // Flat, because every step looks here with cold caches: chasing nodes took 5% of a worker.
  boost::unordered_flat_map<CacheName, Stream, std::hash<CacheName>> streams_;
  RoomQueue room_queue_;
  RoomQueue request_queue_;  // the same for requests that are not saved yet, by their turns
  RoomPromises promises_;
  PrefixStore prefixes_{promises_};
  std::array<uint64_t, 3> bytes_by_copy_{};
  Micros next_sweep_ = 0;
  bool short_of_room_ = false;
};

}  // namespace moehub
