#include "engine/cache/cache_table.h"

#include <boost/smart_ptr/make_local_shared.hpp>

#include "base/probe.h"
#include "engine/tuning/caches.h"
#include "engine/tuning/waits.h"

namespace moehub {
namespace {

// Prompts' outputs are in no lease, so they must not grow with the number of prompts.
constexpr size_t kMostWithOutputs = 16;
constexpr Micros kSweepPeriod = 500 * kMillisecond;

uint64_t unshared_bytes_of(const SpanShape& shape) {
  return shape.bytes_for(kBlockRows) + CacheRows::kRunBytes;
}

}  // namespace

CacheTable::CacheTable(const EngineContext& context, Holdings& holdings, BlockStore& store, Claims& claims,
                       BlockDisk& disk, Checkpoints& checkpoints)
    : context_(context),
      holdings_(holdings),
      store_(store),
      claims_(claims),
      disk_(disk),
      checkpoints_(checkpoints) {}

CachePtr CacheTable::find(const CacheName& name, PartId span) const {
  const auto stream = streams_.find(name);
  if (stream == streams_.end()) return nullptr;
  const auto found = std::ranges::find(stream->second.caches, span, &StreamCache::span);
  return found == stream->second.caches.end() ? nullptr : *found;
}

bool CacheTable::can_hold(PartId span, uint32_t capacity, size_t blocks) const {
  return context_.layout.is_span(span) && holdings_.holds(span) &&
         capacity <= context_.config.context_limit && blocks <= capacity / kBlockRows;
}

CachePtr CacheTable::open(const Need& need) {
  const auto& [name, span, capacity, end, stamp, outline, rank] = need;
  if (!can_hold(span, capacity, outline ? outline->first_block + outline->names.size() : 0)) return nullptr;
  CachePtr cache = find(name, span);
  if (cache && stamp < cache->newest()) {
    // A mirror's rows often come after a later word of the same driver, and may have the names that it lacks.
    if (outline && stamp.driver == cache->newest().driver && capacity <= cache->lease().capacity())
      cache->add_names(*outline);
    return cache;
  }
  if (cache) {
    cache->lease().set_rank(rank);
    if (capacity <= cache->lease().capacity() && !outline) return cache;
  } else if (const auto stream = streams_.find(name);
             !names_all_blocks(outline, end) ||
             (stream != streams_.end() && stamp <= stream->second.released)) {
    return nullptr;
  }

  const bool flex = outline ? outline->flex : cache && cache->juniority().first;
  Wish wish{name.stream, span, capacity, {}, cache.get(), flex};
  if (outline && outline->first_block == 0) wish.names = outline->names;
  if ((!cache || capacity > cache->lease().capacity()) && !find_room(wish, need)) {
    if (cache && rank != Rank::kPrimary) retire(cache);
    promises_.erase({name.stream, span});
    if (rank == Rank::kMirror && store_.shape(span).bytes_for(capacity) <= holdings_.cache_capacity_bytes)
      promise(wish, Rank::kWaitingMirror, context_.clock.now());
    return nullptr;
  }
  if (!cache) {
    Stream& stream = streams_[name];
    cache = stream.caches.emplace_back(
        boost::make_local_shared<StreamCache>(context_, store_, name, span, rank, stream.released));
    cache->note_use({}, context_.clock.now());
    ++holdings_.parts[span].streams;
    unshared_bytes_ += unshared_bytes_of(store_.shape(span));
  }
  cache->lease().grow_to(capacity);
  // An Idempotency-Key that is used again, with another salt, has other names for the same rows.
  if (outline && !cache->add_names(*outline) && outline->first_block == 0) retire(cache);
  promises_.erase({name.stream, span});
  evict_copies();
  return cache->is_retired() ? nullptr : cache;
}

uint64_t CacheTable::excess(const Wish& wish, Rank rank, uint64_t room) const {
  const SpanShape& shape = store_.shape(wish.span);
  uint64_t total = store_.leased_up_to(rank);
  size_t shared = BlockLease::shared_blocks(store_, wish.span, wish.names, rank);
  const auto promised = promises_.find({wish.id, wish.span});
  for (const BlockLease* own : {wish.cache ? &wish.cache->rows().lease() : nullptr,
                                promised == promises_.end() ? nullptr : &promised->second.lease}) {
    if (!own || own->rank() > rank) continue;
    total -= own->own_bytes();
    shared = std::max(shared, std::min<size_t>(own->blocks().size(), wish.capacity / kBlockRows));
  }
  total += shape.bytes_for(wish.capacity) - shared * shape.block_bytes(kFullLayers);
  return total - std::min(total, room);
}

// To a person's request the room of flex streams is free, since its stream will displace them.
bool CacheTable::has_room_for_request(const Wish& wish, uint64_t room, bool may_displace_mirrors) const {
  const uint64_t lacking = may_displace_mirrors
                               ? excess(wish, Rank::kPromise, room + store_.leased_at(Rank::kMirror))
                               : excess(wish, Rank::kWaitingMirror, room);
  if (lacking == 0 || wish.flex) return lacking == 0;
  std::vector ranks{Rank::kPrimary, Rank::kPromise, Rank::kMirror, Rank::kWaitingMirror};
  if (may_displace_mirrors) ranks.resize(2);
  std::vector<const BlockLease*> flex;
  const auto count_as_free = [&](const BlockLease& lease) {
    if (std::ranges::count(ranks, lease.rank()) > 0) flex.push_back(&lease);
  };
  for (const auto& [name, stream] : streams_) {
    for (const CachePtr& cache : stream.caches) {
      if (cache->juniority().first) count_as_free(cache->lease());
    }
  }
  for (const auto& [key, promised] : promises_) {
    if (promised.flex) count_as_free(promised.lease);
  }
  return lacking <= BlockLease::bytes_freed_by(flex, ranks, wish.span, wish.names);
}

// Only a stream that grows or has waited displaces others. Any other may find free room elsewhere.
bool CacheTable::find_room(const Wish& wish, const Need& need) {
  if (need.rank == Rank::kSpare)
    return excess(wish, Rank::kSpare, holdings_.cache_capacity_bytes / 4 * 3) == 0;
  if (excess(wish, need.rank) == 0) return true;
  MOEHUB_PROBE("engine.no_cache_room");
  short_of_room_ = true;
  const auto promised = promises_.find({wish.id, wish.span});
  const bool has_waited = promised != promises_.end() && promised->second.is_for_waiting_stream;
  const Juniority juniority{wish.flex, need.stamp.driver};
  if (need.rank != Rank::kPrimary || !(wish.cache || has_waited) ||
      room_for(wish, juniority) != RoomOffer::kOfYoungerStreams)
    return false;
  std::vector<CachePtr> younger = caches_at(Rank::kPrimary, juniority);
  std::ranges::sort(younger, {},
                    [](const CachePtr& it) { return std::tuple(it->juniority(), it->name(), it->span()); });
  for (; !younger.empty() && excess(wish, Rank::kPrimary) > 0; younger.pop_back()) {
    MOEHUB_PROBE("engine.stream_displaced");
    retire(younger.back());
  }
  return excess(wish, Rank::kPrimary) == 0;
}

RoomOffer CacheTable::room_for(const Wish& wish, Juniority juniority) {
  if ((wish.cache && wish.capacity <= wish.cache->rows().lease().capacity()) ||
      excess(wish, Rank::kWaitingMirror) == 0)
    return RoomOffer::kFree;
  MOEHUB_PROBE("engine.no_cache_room");
  short_of_room_ = true;
  if (store_.shape(wish.span).bytes_for(wish.capacity) > holdings_.cache_capacity_bytes)
    return RoomOffer::kNever;
  const uint64_t lacking = excess(wish, Rank::kPrimary);
  if (lacking == 0) return RoomOffer::kOfMirrors;
  std::vector<const BlockLease*> younger;
  for (const CachePtr& cache : caches_at(Rank::kPrimary, juniority)) younger.push_back(&cache->lease());
  const uint64_t freed =
      BlockLease::bytes_freed_by(younger, std::array{Rank::kPrimary}, wish.span, wish.names);
  return lacking <= freed ? RoomOffer::kOfYoungerStreams : RoomOffer::kLater;
}

std::vector<CachePtr> CacheTable::caches_at(Rank rank, std::optional<Juniority> above) const {
  std::vector<CachePtr> found;
  for (const auto& [name, stream] : streams_) {
    for (const CachePtr& cache : stream.caches) {
      if (cache->lease().rank() == rank && cache->juniority() > above) found.push_back(cache);
    }
  }
  return found;
}

// The one that was fed last goes first: a mirror that has gone quiet may be all that its stream has left.
void CacheTable::evict_copies() {
  note_leases();
  const auto is_over = [this] { return holdings_.cache_leased_bytes > holdings_.cache_capacity_bytes; };
  for (const Rank rank : {Rank::kSpare, Rank::kMirror}) {
    if (!is_over()) return;
    std::vector<CachePtr> copies = caches_at(rank);
    std::ranges::stable_sort(copies, {}, &StreamCache::last_used);
    for (; !copies.empty() && is_over(); copies.pop_back()) {
      if (rank == Rank::kSpare) MOEHUB_PROBE("engine.spare_evicted");
      if (rank == Rank::kMirror) MOEHUB_PROBE("engine.mirror_evicted");
      retire(copies.back());
    }
  }
}

void CacheTable::retire(const CachePtr& cache) {
  BlockLease& lease = cache->lease();
  lease.mark_landmark(cache->rows().length() / kBlockRows);
  checkpoints_.note_end(*cache, context_.clock.now());
  if (!lease.blocks().empty()) claims_.add(lease.blocks().back(), cache->claimant(), cache->last_used());
  cache->retire();
  --holdings_.parts[cache->span()].streams;
  unshared_bytes_ -= unshared_bytes_of(store_.shape(cache->span()));
  note_leases();
  auto& caches = streams_.at(cache->name()).caches;
  caches.erase(std::ranges::find(caches, cache));
}

void CacheTable::note_leases() {
  holdings_.cache_leased_bytes = store_.leased_up_to(Rank::kMirror) + store_.leased_at(Rank::kSpare);
}

CacheTable::Promise& CacheTable::promise(const Wish& wish, Rank rank, Micros now) {
  Promise& made = promises_.try_emplace({wish.id, wish.span}, store_, wish.span).first->second;
  made.renewed_at = now;
  made.flex |= wish.flex;
  made.lease.set_rank(rank);
  made.lease.grow_to(wish.capacity);
  made.lease.add_names(0, wish.names);
  return made;
}

void CacheTable::end_promises(const StreamId& id) {
  for (auto it = promises_.lower_bound({id, 0}); it != promises_.end() && it->first.first == id;)
    it = promises_.erase(it);
}

Room CacheTable::reserve(const Reserve& request, Micros now) {
  const StreamId& id = request.name.stream;
  const PartId span = request.span;
  if (!can_hold(span, request.capacity, request.names.size())) return Room::kLacking;
  // An earlier attempt at the same request.
  if (find(request.name, span) || promises_.contains({id, span})) return Room::kReserved;
  const auto bytes_of_all_spans = [&](uint32_t capacity) {
    uint64_t bytes = store_.shape(span).bytes_for(capacity);
    for (const PartId earlier : request.earlier_spans)
      bytes += context_.layout.is_span(earlier) ? store_.shape(earlier).bytes_for(capacity) : 0;
    return bytes;
  };
  const uint64_t room = holdings_.cache_capacity_bytes;
  const RoomQueue::Place place{request.turn, id};
  if (bytes_of_all_spans(request.final_capacity) > room) {
    // Keeping room for it would only keep everyone else out.
    request_queue_.leave(place);
    return Room::kNever;
  }
  const Wish wish{id, span, request.capacity, request.names, nullptr, request.flex};
  const uint64_t kept = std::min(room, request_queue_.kept_from(place, now));
  if (kept > 0) MOEHUB_PROBE("engine.room_kept");
  // It leaves the room that people are likely to need, and none is kept for it.
  if (request.flex && store_.leased_up_to(Rank::kMirror) > room / 2) return Room::kLacking;
  const bool fits = has_room_for_request(wish, room - kept, request.may_displace_mirrors);
  request_queue_.note_question(place, bytes_of_all_spans(request.capacity), !fits && !request.flex, now);
  short_of_room_ |= !fits;
  if (fits) promise(wish, Rank::kPromise, now);
  return fits ? Room::kReserved : Room::kLacking;
}

SpanOffer CacheTable::offer_to_requests(PartId span, std::span<const BlockName> names, Micros now) const {
  if (!holdings_.holds(span)) return {span};
  std::vector<Block*> chain = store_.chain(span, names);
  chain.erase(std::ranges::find(chain, false, &Block::is_vouched_for), chain.end());
  return {.span = span,
          .in_memory = starts_in(chain, false),
          .anywhere = starts_in(chain, disk_.can_be_read(now))};
}

PrefixesHeld CacheTable::hold_prefixes(const HoldPrefixes& request, Micros now) {
  PrefixesHeld answer{request.id, request.attempt};
  for (PartId span = 0; span < context_.layout.spans.size(); ++span) {
    if (!can_hold(span, request.capacity, request.names.size())) continue;
    SpanOffer offer = offer_to_requests(span, request.names, now);
    const auto reserved = promises_.find({request.id, span});
    const bool may_be_flex = reserved == promises_.end() || reserved->second.flex;
    const Wish wish{request.id, span, request.capacity, request.names, nullptr, may_be_flex};
    if (offer.anywhere.empty()) continue;
    // The room of mirrors is worth less than the prefix.
    if (!has_room_for_request(wish, holdings_.cache_capacity_bytes, /*may_displace_mirrors=*/true)) {
      MOEHUB_PROBE("engine.prefix_lacked_room");
      continue;
    }
    const uint32_t latest = offer.anywhere.back().last;
    const uint32_t earliest = latest - std::min(latest, kHeldStarts - 1);
    BlockLease& lease =
        promise({request.id, span, request.capacity, request.names}, Rank::kPromise, now).lease;
    // Another request with the same Idempotency-Key may have the promise, for other blocks.
    if (lease.blocks().size() < latest || lease.blocks()[latest - 1]->name != request.names[latest - 1])
      continue;
    lease.hold_windows(store_.shape(span).first_window_block(earliest), latest);
    answer.offers.push_back(std::move(offer));
  }
  return answer;
}

void CacheTable::unreserve(const Unreserve& order) {
  end_promises(order.id);
  if (!order.keeps_turn) request_queue_.leave({UINT64_MAX, order.id});
}

uint64_t CacheTable::newest_driver(const CacheName& name) const {
  const auto stream = streams_.find(name);
  if (stream == streams_.end()) return 0;
  Stamp newest = stream->second.released;
  for (const CachePtr& cache : stream->second.caches) newest = std::max(newest, cache->newest());
  return newest.driver;
}

void CacheTable::renew(const CacheName& name, Micros now) {
  for (auto it = promises_.lower_bound({name.stream, 0});
       it != promises_.end() && it->first.first == name.stream; ++it)
    it->second.renewed_at = now;
  const auto stream = streams_.find(name);
  if (stream == streams_.end()) return;
  for (const CachePtr& cache : stream->second.caches) cache->note_use({}, now);
}

void CacheTable::release(const Release& release, Micros now) {
  Stream& stream = streams_[release.name];
  stream.released = std::max(stream.released, release.stamp);
  stream.released_at = now;
  end_promises(release.name.stream);
  for (const CachePtr& cache : std::vector(stream.caches.begin(), stream.caches.end())) {
    if (cache->newest() > release.stamp) {
      MOEHUB_PROBE("engine.stale_release");
    } else {
      retire(cache);
    }
  }
}

// Only a saved stream asks, so no block that it contains needs anyone else's word.
Located CacheTable::locate(const Locate& question, Micros now) {
  Located answer{question.name, question.stamp, newest_driver(question.name)};
  request_queue_.leave({UINT64_MAX, question.name.stream});
  for (PartId span = 0; span < context_.layout.spans.size(); ++span) {
    if (!can_hold(span, question.capacity, question.names.size())) continue;
    const CachePtr cache = find(question.name, span);
    const Wish wish{question.name.stream, span,        question.capacity,
                    question.names,       cache.get(), question.flex};
    const std::vector<Block*> chain = store_.chain(span, question.names);
    SpanOffer& offer =
        answer.offers.emplace_back(SpanOffer{.span = span,
                                             .room = room_for(wish, {question.flex, question.stamp.driver}),
                                             .in_memory = starts_in(chain, false),
                                             .anywhere = starts_in(chain, disk_.can_be_read(now))});
    // find_room() would refuse its step, and it would ask again at once.
    if (offer.room == RoomOffer::kOfYoungerStreams && !cache && !question.has_waited)
      offer.room = RoomOffer::kLater;
    if (cache) {
      offer.is_busy = cache->is_busy();
      offer.earliest = cache->earliest();
      offer.length = cache->rows().length();
    }
    const bool has_its_room = cache && cache->lease().capacity() >= question.capacity;
    if (question.has_waited && !has_its_room && offer.room != RoomOffer::kNever)
      promise(wish, Rank::kPromise, now).is_for_waiting_stream = true;
  }
  return answer;
}

Micros CacheTable::poll(Micros now) {
  const bool is_idle = streams_.empty() && promises_.empty();
  if (!is_idle && now >= next_sweep_) sweep(now);
  const uint64_t room = holdings_.cache_capacity_bytes;
  store_.shrink_to(room - std::min(room, unshared_bytes_),
                   uint64_t{context_.settings.prefix_memory_mib} << 20);
  holdings_.cache_kept_bytes = store_.kept_bytes();
  return is_idle ? kNever : next_sweep_;
}

void CacheTable::sweep(Micros now) {
  next_sweep_ = now + kSweepPeriod;
  const bool pressed = std::exchange(short_of_room_, false) || holdings_.draining;
  const Micros idle_limit = pressed ? waits::kCacheIdleWhenPressed : waits::kCacheIdle;
  std::vector<CachePtr> abandoned;
  std::vector<StreamCache*> with_outputs;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    const Stream& stream = entry->second;
    for (const CachePtr& cache : stream.caches) {
      cache->age_outputs(now, context_.settings.stall_timeout);
      if (!cache->is_busy() && cache->output_bytes() > 0) with_outputs.push_back(cache.get());
      if (!holdings_.holds(cache->span()) || now - cache->last_used() >= idle_limit)
        abandoned.push_back(cache);
    }
    const bool forget = stream.caches.empty() && now - stream.released_at > waits::kReleaseMemory;
    if (const auto current = entry++; forget) streams_.erase(current);
  }
  std::ranges::stable_sort(with_outputs, std::greater(), &StreamCache::last_used);
  for (; with_outputs.size() > kMostWithOutputs; with_outputs.pop_back())
    with_outputs.back()->age_outputs(now, /*limit=*/0);
  for (const CachePtr& cache : abandoned) {
    MOEHUB_PROBE("engine.cache_abandoned");
    retire(cache);
  }
  std::erase_if(promises_, [&](const auto& it) { return now - it.second.renewed_at > waits::kPromiseLife; });
  note_leases();
}

}  // namespace moehub
