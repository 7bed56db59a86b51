#pragma once

#include <map>

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "engine/cache/checkpoints.h"
#include "engine/cache/room_queue.h"
#include "engine/holdings.h"

namespace moehub {

// The caches of a runner's running streams, and who gets its room: older streams, then younger ones, then
// first mirrors, then new requests, and then spare copies. Blocks that nobody leases use what is left.
class CacheTable {
 public:
  // What a step or a mirror's rows need.
  struct Need {
    CacheName name;
    PartId span = 0;
    uint32_t capacity = 0;
    uint32_t end = 0;  // of its rows
    Stamp stamp;
    const std::optional<Outline>& outline;
    Rank rank = Rank::kPrimary;
  };

  CacheTable(const EngineContext& context, Holdings& holdings, BlockStore& store, Claims& claims,
             BlockDisk& disk, Checkpoints& checkpoints);

  CachePtr find(const CacheName& name, PartId span) const;
  // Finds or makes the cache, and gives it the room and the names. Null if the span is not held, there is no
  // room, a new cache would lack names, or the stamp was released. The caller notes the use.
  CachePtr open(const Need& need);
  Room reserve(const Reserve& request, Micros now);
  // Only of blocks that are vouched for.
  SpanOffer offer_to_requests(PartId span, std::span<const BlockName> names, Micros now) const;
  PrefixesHeld hold_prefixes(const HoldPrefixes& request, Micros now);
  void unreserve(const Unreserve& order);
  void renew(const CacheName& name, Micros now);
  void release(const Release& release, Micros now);
  Located locate(const Locate& question, Micros now);

  // Frees what there is no room for, and what nobody has used for a long time. Returns when to be called
  // again.
  Micros poll(Micros now);

 private:
  // Stays for a while after a release, so that late messages lease nothing.
  struct Stream {
    boost::container::small_vector<CachePtr, 1> caches;
    Stamp released;
    Micros released_at = 0;
  };
  // Room without a cache: reserved for a new request, or wanted by a stream or a first mirror that has had
  // to wait. No other request can reserve it.
  struct Promise {
    Promise(BlockStore& store, PartId span) : lease(store, span, Rank::kPromise) {}

    BlockLease lease;
    Micros renewed_at = 0;
    bool is_for_waiting_stream = false;
    bool flex = false;
  };
  // The room that one span of a stream wants, and any that it has.
  struct Wish {
    StreamId id;
    PartId span = 0;
    uint32_t capacity = 0;
    std::span<const BlockName> names;
    const StreamCache* cache = nullptr;
    bool flex = false;
  };

  bool can_hold(PartId span, uint32_t capacity, size_t blocks) const;
  uint64_t newest_driver(const CacheName& name) const;
  // What `rank` and those before it would lease beyond `room`, if the wish were granted at that rank.
  uint64_t excess(const Wish& wish, Rank rank, uint64_t room) const;
  uint64_t excess(const Wish& wish, Rank rank) const {
    return excess(wish, rank, holdings_.cache_capacity_bytes);
  }
  bool has_room_for_request(const Wish& wish, uint64_t room, bool may_displace_mirrors) const;
  bool find_room(const Wish& wish, const Need& need);
  RoomOffer room_for(const Wish& wish, Juniority juniority);
  Promise& promise(const Wish& wish, Rank rank, Micros now);
  void end_promises(const StreamId& id);
  std::vector<CachePtr> caches_at(Rank rank, std::optional<Juniority> above = {}) const;
  void evict_copies();
  void retire(const CachePtr& cache);
  void note_leases();
  void sweep(Micros now);

  EngineContext context_;
  Holdings& holdings_;
  BlockStore& store_;
  Claims& claims_;
  BlockDisk& disk_;
  Checkpoints& checkpoints_;
  // Flat, because every step looks here with cold caches: chasing nodes took 5% of a worker.
  boost::unordered_flat_map<CacheName, Stream, std::hash<CacheName>> streams_;
  std::map<std::pair<StreamId, PartId>, Promise> promises_;
  RoomQueue request_queue_;
  uint64_t unshared_bytes_ = 0;  // at most, in the blocks that caches are filling
  Micros next_sweep_ = 0;
  bool short_of_room_ = false;
};

}  // namespace moehub
