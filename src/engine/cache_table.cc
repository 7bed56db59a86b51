#include "engine/cache_table.h"

#include "base/probe.h"
#include "engine/tuning.h"

namespace moehub {
namespace {

// In units of Tuning::patience_us. A cache whose driver died waits for the next driver, but not at the cost
// of refusing other streams or holding up a drain.
constexpr int kIdleLimit = 300;
constexpr int kIdleLimitWhenPressed = 25;
constexpr int kReleaseMemory = 25;
constexpr Micros kSweepPeriod = 500 * kMillisecond;

template <typename Caches, typename Predicate>
void erase_caches_if(Caches& caches, Predicate predicate) {
  caches.erase(std::remove_if(caches.begin(), caches.end(), predicate), caches.end());
}

void copy_rows(const CacheRows& from, uint32_t length, CacheRows& to) {
  to.storage->copy_from(*from.storage, length);
  to.range = from.range;
  to.range.length = length;
}

}  // namespace

CacheTable::CacheTable(const EngineContext& context, Holdings& holdings)
    : context_(context), holdings_(holdings), patience_us_(Tuning(context.config).patience_us) {}

CachePtr CacheTable::find(const StreamId& id, PartId span) const {
  const auto stream = streams_.find(id);
  if (stream == streams_.end()) return nullptr;
  const auto& caches = stream->second.caches;
  const auto found = std::ranges::find(caches, span, &StreamCache::span);
  return found == caches.end() ? nullptr : *found;
}

CachePtr CacheTable::open(const StreamId& id, PartId span, uint32_t capacity, Stamp stamp, Micros now) {
  if (!context_.layout.is_span(span) || !holdings_.holds(span)) return nullptr;
  CachePtr cache = find(id, span);
  if (!cache) {
    if (capacity > context_.config.context_limit || !has_room(bytes_for(span, capacity))) return nullptr;
    Stream& stream = streams_[id];
    if (stamp <= stream.released) return nullptr;
    cache = stream.caches.emplace_back(boost::make_local_shared<StreamCache>(
        StreamCache{.id = id, .span = span, .rows = make_rows(span, capacity), .done = stream.released}));
    room_queue_.leave({stamp.driver, id});
    holdings_.cache_leased_bytes += cache->rows.bytes;
    ++holdings_.parts[span].streams;
    trim_prefixes();
  }
  cache->last_used = now;
  return cache;
}

Stamp CacheTable::newest(const StreamId& id) const {
  const auto stream = streams_.find(id);
  if (stream == streams_.end()) return {};
  Stamp newest = stream->second.released;
  for (const CachePtr& cache : stream->second.caches) newest = std::max(newest, cache->done);
  return newest;
}

bool CacheTable::renew(const StreamId& id, Micros now) {
  const auto stream = streams_.find(id);
  if (stream == streams_.end()) return false;
  bool queued = false;
  for (const CachePtr& cache : stream->second.caches) {
    cache->last_used = now;
    queued |=
        (cache->queued || cache->running_from) && now - holdings_.parts[cache->span].worked_at < patience_us_;
  }
  return queued;
}

void CacheTable::release(const Release& release, Micros now) {
  Stream& stream = streams_[release.id];
  stream.released = std::max(stream.released, release.stamp);
  stream.released_at = now;
  room_queue_.leave({release.stamp.driver, release.id});
  erase_caches_if(stream.caches, [&](const CachePtr& cache) {
    if (cache->done > release.stamp ||
        (!cache->waiting.empty() && cache->waiting.back().step.stamp > release.stamp)) {
      MOEHUB_PROBE("engine.stale_release");
      return false;
    }
    if (release.keep_as && !cache->running_from && cache->rows.range.can_step(release.keep_length)) {
      prefixes_.add(cache->span, *release.keep_as, std::move(cache->rows));
    }
    retire(*cache);
    return true;
  });
  trim_prefixes();
}

Located CacheTable::locate(const Locate& question) {
  Located answer{question.id, question.stamp, newest(question.id).driver};
  const Micros now = context_.clock.now();
  const RoomQueue::Place place{question.stamp.driver, question.id};
  const uint64_t kept = room_queue_.kept_from(place, now);
  if (kept > 0) MOEHUB_PROBE("engine.room_kept");
  uint64_t wanted = 0;
  bool refused = false;
  for (PartId span = 0; span < context_.layout.spans.size(); ++span) {
    if (!holdings_.holds(span)) continue;
    SpanOffer& offer = answer.offers.emplace_back(SpanOffer{.span = span});
    const CachePtr cache = find(question.id, span);
    const uint64_t bytes = cache ? 0 : bytes_for(span, question.capacity);
    offer.has_room = cache || has_room(bytes + kept);
    if (bytes <= holdings_.cache_capacity_bytes) {
      wanted += bytes;
      refused |= !offer.has_room;
    }
    if (cache) {
      offer.earliest = cache->rows.range.earliest();
      offer.length = cache->rows.range.length;
    }
    for (uint32_t block = 0; block < question.prefixes.size(); ++block) {
      if (prefixes_.find(span, question.prefixes[block]))
        offer.prefix_lengths.push_back((block + 1) * kPrefixBlock);
    }
  }
  room_queue_.note_question(place, wanted, refused, now);
  return answer;
}

void CacheTable::take_prefix(StreamCache& cache, const PrefixKey& key, uint32_t length) {
  const CacheRows* kept = prefixes_.find(cache.span, key);
  if (!kept) {
    cache.prefix_to_keep = {key, length};
    keep_prefix(cache);
  } else if (cache.rows.range.length < length && kept->range.can_step(length)) {
    MOEHUB_PROBE("engine.prefix_reused");
    copy_rows(*kept, length, cache.rows);
  }
}

void CacheTable::keep_prefix(StreamCache& cache) {
  if (!cache.prefix_to_keep || cache.running_from || cache.rows.range.length < cache.prefix_to_keep->length)
    return;
  const auto [key, length] = *std::exchange(cache.prefix_to_keep, std::nullopt);
  if (!cache.rows.range.can_step(length)) return;
  CacheRows copy = make_rows(cache.span, length);
  copy_rows(cache.rows, length, copy);
  prefixes_.add(cache.span, key, std::move(copy));
  trim_prefixes();
}

Micros CacheTable::sweep(Micros now) {
  if (streams_.empty()) return kNever;
  if (now < next_sweep_) return next_sweep_;
  const bool pressed = std::exchange(short_of_room_, false) || holdings_.draining;
  const Micros idle_limit = patience_us_ * (pressed ? kIdleLimitWhenPressed : kIdleLimit);
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    Stream& stream = entry->second;
    erase_caches_if(stream.caches, [&](const CachePtr& cache) {
      if (holdings_.holds(cache->span) && now - cache->last_used < idle_limit) return false;
      MOEHUB_PROBE("engine.cache_abandoned");
      retire(*cache);
      return true;
    });
    const bool forget = stream.caches.empty() && now - stream.released_at > kReleaseMemory * patience_us_;
    if (const auto current = entry++; forget) streams_.erase(current);
  }
  trim_prefixes();
  return next_sweep_ = now + kSweepPeriod;
}

uint64_t CacheTable::bytes_for(PartId span, uint32_t capacity) const {
  const Span& layers = context_.layout.spans[span];
  return SpanCache::bytes_for(context_.config, layers.first_layer, layers.layer_count, capacity);
}

bool CacheTable::has_room(uint64_t bytes) {
  if (holdings_.cache_leased_bytes + bytes <= holdings_.cache_capacity_bytes) return true;
  MOEHUB_PROBE("engine.no_cache_room");
  short_of_room_ = true;
  return false;
}

CacheRows CacheTable::make_rows(PartId span, uint32_t capacity) const {
  const Span& layers = context_.layout.spans[span];
  return {std::make_unique<SpanCache>(context_.config, layers.first_layer, layers.layer_count, capacity),
          RowRange{.window = context_.config.window}, capacity, bytes_for(span, capacity)};
}

void CacheTable::retire(StreamCache& cache) {
  holdings_.cache_leased_bytes -= cache.rows.bytes;
  --holdings_.parts[cache.span].streams;
  cache.retired = true;
  cache.waiting.clear();
  if (!cache.running_from) cache.rows.storage.reset();
}

void CacheTable::trim_prefixes() {
  const uint64_t capacity = holdings_.cache_capacity_bytes;
  prefixes_.shrink_to(std::min(capacity / 4, capacity - std::min(capacity, holdings_.cache_leased_bytes)));
}

}  // namespace moehub
