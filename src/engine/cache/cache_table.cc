#include "engine/cache/cache_table.h"

#include <boost/smart_ptr/make_local_shared.hpp>

#include "base/probe.h"
#include "engine/waits.h"

namespace moehub {
namespace {

constexpr Micros kSweepPeriod = 500 * kMillisecond;

template <typename Leases, typename Predicate>
void erase_leases_if(Leases& leases, Predicate predicate) {
  leases.erase(std::remove_if(leases.begin(), leases.end(), predicate), leases.end());
}

}  // namespace

CacheTable::CacheTable(const EngineContext& context, Holdings& holdings, Checkpoints& checkpoints)
    : context_(context), holdings_(holdings), checkpoints_(checkpoints) {}

CachePtr CacheTable::find(const CacheName& name, PartId span) const {
  const auto stream = streams_.find(name);
  if (stream == streams_.end()) return nullptr;
  const auto found = std::ranges::find(stream->second.leases, span, &Lease::span);
  return found == stream->second.leases.end() ? nullptr : found->cache;
}

CachePtr CacheTable::open(const CacheName& name, PartId span, uint32_t capacity, Stamp stamp, Copy copy) {
  if (!context_.layout.is_span(span) || !holdings_.holds(span)) return nullptr;
  if (const auto stream = streams_.find(name); stream != streams_.end()) {
    const auto lease = std::ranges::find(stream->second.leases, span, &Lease::span);
    if (lease != stream->second.leases.end()) {
      if (stamp >= lease->cache->newest()) set_copy(*lease, copy);
      return lease->cache->rows().capacity() == capacity ? lease->cache : nullptr;
    }
    if (stamp <= stream->second.released) return nullptr;
  }
  if (capacity > context_.config.context_limit) return nullptr;
  const uint64_t bytes = bytes_for(span, capacity);
  if (!has_room(bytes, copy)) {
    promises_.end(name.stream, span);
    if (copy == Copy::kMirror && bytes <= holdings_.cache_capacity_bytes)
      promises_.make(name.stream, span, bytes, context_.clock.now(), /*for_waiting_mirror=*/true);
    return nullptr;
  }
  holdings_.cache_leased_bytes += bytes;
  bytes_of(copy) += bytes;
  ++holdings_.parts[span].streams;
  evict_spares();
  evict_mirrors();
  trim_prefixes();
  // Only now, since its first step is about to take the prefix that this holds.
  promises_.end(name.stream, span);
  room_queue_.leave({stamp.driver, name.stream});
  Stream& stream = streams_[name];
  Lease& lease = stream.leases.emplace_back(Lease{
      boost::make_local_shared<StreamCache>(
          name, span, CacheRows(context_.config, context_.layout.spans[span], capacity), stream.released),
      span, copy});
  return lease.cache;
}

Room CacheTable::reserve(const Reserve& request, Micros now) {
  const auto& [name, attempt, span, capacity, turn, earlier_spans, may_displace_mirrors] = request;
  const StreamId& id = name.stream;
  if (!context_.layout.is_span(span) || !holdings_.holds(span)) return Room::kLacking;
  // An earlier attempt at the same request.
  if (find(name, span) || promises_.has(id, span)) return Room::kReserved;
  const uint64_t bytes = bytes_for(span, capacity);
  uint64_t all_bytes = bytes;
  for (const PartId earlier : earlier_spans)
    all_bytes += context_.layout.is_span(earlier) ? bytes_for(earlier, capacity) : 0;
  const RoomQueue::Place place{turn, id};
  if (all_bytes > holdings_.cache_capacity_bytes) {
    // Keeping room for it would only keep everyone else out.
    request_queue_.leave(place);
    return Room::kNever;
  }
  const uint64_t needed = bytes + promises_.bytes_beside(id, span) + request_queue_.kept_from(place, now);
  const bool fits = may_displace_mirrors
                        ? has_room(needed - promises_.bytes_for_waiting_mirrors(), Copy::kPrimary)
                        : has_room(needed, Copy::kMirror);
  request_queue_.note_question(place, all_bytes, !fits, now);
  if (fits) promises_.make(id, span, bytes, now);
  return fits ? Room::kReserved : Room::kLacking;
}

PrefixesHeld CacheTable::hold_prefixes(const HoldPrefixes& request, Micros now) {
  PrefixesHeld answer{request.id, request.attempt};
  for (PartId span = 0; span < context_.layout.spans.size(); ++span) {
    if (!holdings_.holds(span)) continue;
    const uint64_t bytes = bytes_for(span, request.capacity);
    SpanOffer offer{.span = span, .has_room = true};
    // The longest first, in case there is no room for all.
    for (size_t blocks = request.prefixes.size(); blocks > 0; --blocks) {
      const PrefixKey& key = request.prefixes[blocks - 1];
      const CacheRows* rows = prefixes_.find(span, key, now);
      if (!rows) continue;
      const bool has_promise = promises_.has(request.id, span);
      if (!can_promise((has_promise ? 0 : bytes) + (promises_.holds(span, key) ? 0 : rows->bytes())))
        continue;
      if (!has_promise) promises_.make(request.id, span, bytes, now);
      promises_.hold(request.id, span, key, rows->bytes());
      offer.prefix_lengths.insert(offer.prefix_lengths.begin(), blocks * kPrefixBlock);
    }
    if (!offer.prefix_lengths.empty()) answer.offers.push_back(std::move(offer));
  }
  return answer;
}

void CacheTable::unreserve(const Unreserve& order) {
  promises_.end_all(order.id);
  if (!order.keeps_turn) request_queue_.leave({UINT64_MAX, order.id});
}

uint64_t CacheTable::newest_driver(const CacheName& name) const {
  const auto stream = streams_.find(name);
  if (stream == streams_.end()) return 0;
  Stamp newest = stream->second.released;
  for (const Lease& lease : stream->second.leases) newest = std::max(newest, lease.cache->newest());
  return newest.driver;
}

void CacheTable::renew(const CacheName& name, Micros now) {
  promises_.renew(name.stream, now);
  const auto stream = streams_.find(name);
  if (stream == streams_.end()) return;
  for (const Lease& lease : stream->second.leases) lease.cache->note_use({}, now);
}

void CacheTable::release(const Release& release, Micros now) {
  Stream& stream = streams_[release.name];
  stream.released = std::max(stream.released, release.stamp);
  stream.released_at = now;
  promises_.end_all(release.name.stream);
  room_queue_.leave({release.stamp.driver, release.name.stream});
  erase_leases_if(stream.leases, [&](Lease& lease) {
    if (lease.cache->newest() > release.stamp) {
      MOEHUB_PROBE("engine.stale_release");
      return false;
    }
    const bool keeps = release.keep_as && lease.copy != Copy::kSpare && !lease.cache->is_lent() &&
                       lease.cache->rows().can_step(release.keep_length);
    CacheRows rows = retire(lease);
    if (keeps && release.keep_length < rows.capacity() / 2) {
      // An answer that ended early would hold on to room that it never used.
      copy_as_prefix(lease.span, rows, {*release.keep_as, release.keep_length},
                     room_for_prefixes(rows.bytes()), now);
    } else if (keeps && rows.bytes() <= room_for_prefixes()) {
      prefixes_.add(lease.span, {*release.keep_as, release.keep_length}, std::move(rows), now);
    }
    return true;
  });
  for (PartId span = 0; span < context_.layout.spans.size() && stream.leases.empty(); ++span)
    checkpoints_.erase(release.name, span);
  trim_prefixes();
}

Located CacheTable::locate(const Locate& question, Micros now) {
  const StreamId& id = question.name.stream;
  Located answer{question.name, question.stamp, newest_driver(question.name)};
  request_queue_.leave({UINT64_MAX, id});
  const RoomQueue::Place place{question.stamp.driver, id};
  const uint64_t kept = room_queue_.kept_from(place, now);
  if (kept > 0) MOEHUB_PROBE("engine.room_kept");
  uint64_t wanted = 0;
  bool refused = false;
  for (PartId span = 0; span < context_.layout.spans.size(); ++span) {
    if (!holdings_.holds(span)) continue;
    SpanOffer& offer = answer.offers.emplace_back(SpanOffer{.span = span});
    const CachePtr cache = find(question.name, span);
    const uint64_t bytes = cache ? 0 : bytes_for(span, question.capacity);
    offer.has_room = cache || has_room(bytes + kept + promises_.bytes_beside(id, span), Copy::kMirror);
    offer.can_make_room = cache || has_room(bytes + kept, Copy::kPrimary);
    if (bytes <= holdings_.cache_capacity_bytes) {
      wanted += bytes;
      refused |= !offer.can_make_room;
      if (question.has_waited && !cache) promises_.make(id, span, bytes, now);
    }
    if (cache) {
      offer.is_busy = cache->is_busy();
      offer.earliest = cache->earliest();
      offer.length = cache->rows().length();
    }
    for (uint32_t block = offer.length / kPrefixBlock; block < question.prefixes.size(); ++block) {
      if (prefixes_.find(span, question.prefixes[block], now))
        offer.prefix_lengths.push_back((block + 1) * kPrefixBlock);
    }
    offer.checkpoints = checkpoints_.positions(question.name, span, now);
  }
  room_queue_.note_question(place, wanted, refused, now);
  return answer;
}

void CacheTable::take_prefix(StreamCache& cache, const KeptPrefix& prefix, Micros now) {
  const CacheRows* kept = prefixes_.find(cache.span(), prefix.key, now);
  if (!kept || cache.rows().length() >= prefix.length || !kept->can_step(prefix.length)) return;
  MOEHUB_PROBE("engine.prefix_reused");
  cache.start_from_prefix(*kept, prefix);
}

void CacheTable::keep_prefix(const StreamCache& cache, const KeptPrefix& prefix, Micros now) {
  if (cache.rows().can_step(prefix.length))
    copy_as_prefix(cache.span(), cache.rows(), prefix, room_for_prefixes(), now);
}

void CacheTable::copy_as_prefix(PartId span, const CacheRows& rows, const KeptPrefix& prefix, uint64_t room,
                                Micros now) {
  const uint64_t bytes = bytes_for(span, prefix.length);
  if (bytes > room || prefixes_.find(span, prefix.key, now)) return;
  prefixes_.shrink_to(room - bytes);
  if (prefixes_.bytes() > room - bytes) return;
  CacheRows copy(context_.config, context_.layout.spans[span], prefix.length);
  copy.copy_from(rows, prefix.length);
  prefixes_.add(span, prefix, std::move(copy), now);
}

Micros CacheTable::sweep(Micros now) {
  if (streams_.empty() && prefixes_.empty() && checkpoints_.empty() && promises_.empty()) return kNever;
  if (now < next_sweep_) return next_sweep_;
  const bool pressed = std::exchange(short_of_room_, false) || holdings_.draining;
  const Micros idle_limit = pressed ? waits::kCacheIdleWhenPressed : waits::kCacheIdle;
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    Stream& stream = entry->second;
    erase_leases_if(stream.leases, [&](Lease& lease) {
      if (holdings_.holds(lease.span) && now - lease.cache->last_used() < idle_limit) return false;
      MOEHUB_PROBE("engine.cache_abandoned");
      retire(lease);
      return true;
    });
    const bool forget = stream.leases.empty() && now - stream.released_at > waits::kReleaseMemory;
    if (const auto current = entry++; forget) streams_.erase(current);
  }
  promises_.end_lapsed(now);
  prefixes_.forget_before(now - waits::kLeftoverLife);
  trim_prefixes();
  checkpoints_.sweep([this](const CacheName& name, PartId span) { return find(name, span) != nullptr; }, now);
  holdings_.checkpoint_bytes = checkpoints_.bytes();
  return next_sweep_ = now + kSweepPeriod;
}

uint64_t CacheTable::bytes_for(PartId span, uint32_t capacity) const {
  return CacheRows::bytes_for(context_.config, context_.layout.spans[span], capacity);
}

bool CacheTable::has_room(uint64_t bytes, Copy copy) {
  if (copy == Copy::kSpare)
    return holdings_.cache_leased_bytes + bytes <= holdings_.cache_capacity_bytes / 4 * 3;
  const uint64_t taken = bytes_of(Copy::kPrimary) + (copy == Copy::kMirror ? bytes_of(Copy::kMirror) : 0);
  if (taken + bytes <= holdings_.cache_capacity_bytes) return true;
  MOEHUB_PROBE("engine.no_cache_room");
  short_of_room_ = true;
  return false;
}

bool CacheTable::can_promise(uint64_t bytes) {
  return bytes_of(Copy::kPrimary) + bytes_of(Copy::kMirror) + promises_.bytes() + bytes <=
         holdings_.cache_capacity_bytes;
}

void CacheTable::evict_spares() {
  const auto is_over = [this] { return holdings_.cache_leased_bytes > holdings_.cache_capacity_bytes; };
  for (auto entry = streams_.begin(); is_over() && entry != streams_.end(); ++entry) {
    erase_leases_if(entry->second.leases, [&](Lease& lease) {
      if (lease.copy != Copy::kSpare) return false;
      MOEHUB_PROBE("engine.spare_evicted");
      retire(lease);
      return true;
    });
  }
}

// The one that was fed last goes first: a mirror that has gone quiet may be all that its stream has left.
void CacheTable::evict_mirrors() {
  while (holdings_.cache_leased_bytes > holdings_.cache_capacity_bytes) {
    Stream* owner = nullptr;
    Lease* victim = nullptr;
    for (auto& [name, stream] : streams_) {
      for (Lease& lease : stream.leases) {
        if (lease.copy == Copy::kMirror && (!victim || lease.cache->last_used() > victim->cache->last_used()))
          std::tie(owner, victim) = std::pair(&stream, &lease);
      }
    }
    if (!victim) return;
    MOEHUB_PROBE("engine.mirror_evicted");
    retire(*victim);
    erase_leases_if(owner->leases, [](const Lease& lease) { return lease.cache->is_retired(); });
  }
}

void CacheTable::set_copy(Lease& lease, Copy copy) {
  if (lease.copy == copy) return;
  bytes_of(std::exchange(lease.copy, copy)) -= lease.cache->rows().bytes();
  bytes_of(copy) += lease.cache->rows().bytes();
}

CacheRows CacheTable::retire(Lease& lease) {
  bytes_of(lease.copy) -= lease.cache->rows().bytes();
  holdings_.cache_leased_bytes -= lease.cache->rows().bytes();
  --holdings_.parts[lease.span].streams;
  return lease.cache->retire();
}

uint64_t CacheTable::room_for_prefixes(uint64_t in_use) const {
  const uint64_t capacity = holdings_.cache_capacity_bytes;
  return std::min(capacity / 4, capacity - std::min(capacity, holdings_.cache_leased_bytes + in_use));
}

}  // namespace moehub
