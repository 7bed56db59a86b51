#include "engine/mirror.h"

#include "base/probe.h"

namespace moehub {
namespace {

// About 30 us of copying and encrypting: small beside a batch.
constexpr uint32_t kChunkBytes = 32 * 1024;
constexpr size_t kChunksInFlight = 4;

// False if the rows would leave a gap, or overwrite ring slots that a batch under way has still to read.
bool import(const MirrorRows& rows, StreamCache& cache) {
  RowRange& range = cache.rows.range;
  if (rows.to <= range.length) return true;
  if (rows.from > range.length || rows.to > cache.rows.capacity || cache.running_aside) return false;
  if (cache.running_from && (!rows.with_window_layers || rows.to > *cache.running_from + kRingSlack)) {
    MOEHUB_PROBE("engine.mirror_overtook_batch");
    return false;
  }
  if (!cache.rows.storage->import_rows(rows.from, rows.to, rows.with_window_layers, rows.rows)) return false;
  range.make_way_for(rows.to);
  if (!rows.with_window_layers) range.window_from = rows.to;
  range.length = rows.to;
  return true;
}

}  // namespace

Mirror::Mirror(const EngineContext& context, const Tuning& tuning)
    : context_(context), patience_us_(tuning.patience_us), quiet_us_(tuning.quiet_us) {}

bool Mirror::is_current(const StreamCache& cache, Address peer, uint32_t position) {
  return peer && (position == 0 || (cache.mirror.peer == peer && cache.mirror.length >= position));
}

void Mirror::after_step(const CachePtr& cache, const Step& step, ByteView new_rows, Address peer,
                        Micros now) {
  if (!peer) return;
  peers_[peer].last_sent = now;
  MirrorProgress& progress = cache->mirror;
  MirrorRows message{cache->id, cache->span, cache->done, cache->rows.capacity};
  if (is_current(*cache, peer, step.position)) {
    message.from = step.position;
    message.to = step.position + step.count;
    message.with_window_layers = true;
    message.rows = new_rows;
    progress = {peer, message.to};
  } else {
    if (progress.peer != peer) progress = {peer};
    catch_up(cache, now);
  }
  context_.transport.send(peer, message);
}

void Mirror::on_rows(Address from, const MirrorRows& rows, StreamCache* cache) {
  const bool kept = cache && import(rows, *cache);
  if (kept && rows.to > 0 && !rows.wants_answer) cache->mirror = {from, rows.to};
  if (rows.wants_answer || (!kept && rows.to > 0)) {
    context_.transport.send(from,
                            MirrorLength{rows.id, rows.span, rows.wants_answer,
                                         cache ? std::optional(cache->rows.range.length) : std::nullopt});
  }
}

void Mirror::on_length(Address from, const MirrorLength& answer, const CachePtr& cache, Micros now) {
  Peer& peer = peers_[from];
  const auto is_answered = [&](const Chunk& chunk) {
    return answer.asked && chunk.cache->id == answer.id && chunk.cache->span == answer.span;
  };
  // Back to the front: a mirror is of no use until it is whole.
  if (std::erase_if(peer.unanswered, is_answered) > 0 && cache) peer.behind.push_front(cache);
  if (!cache || cache->mirror.peer != from) return;
  MirrorProgress& progress = cache->mirror;
  if (!answer.length) {
    progress = {.peer = from, .retry_at = now + 5 * patience_us_};
  } else if (answer.asked == progress.catching_up) {
    // Otherwise it answers rows sent before the catch-up began, or its last chunk.
    progress.length = answer.length;
    catch_up(cache, now);
  }
}

void Mirror::note_standby(Address peer, Micros now) {
  if (peer) peers_[peer].last_needed = now;
}

Micros Mirror::show_life(Micros now) {
  for (auto& [address, peer] : peers_) {
    if (now - peer.last_sent < quiet_us_ || now - peer.last_needed > patience_us_) continue;
    context_.transport.send(address, StillWorking{});
    peer.last_sent = now;
  }
  return now + quiet_us_;
}

Micros Mirror::poll(Micros now) {
  Micros next = kNever;
  for (auto& [address, peer] : peers_) {
    for (; !peer.unanswered.empty() && now >= peer.unanswered.front().answer_due;
         peer.unanswered.pop_front()) {
      peer.behind.push_back(peer.unanswered.front().cache);
    }
    for (; !peer.behind.empty() && peer.unanswered.size() < kChunksInFlight; peer.behind.pop_front()) {
      const CachePtr& cache = peer.behind.front();
      if (cache->retired || cache->mirror.peer != address || !cache->mirror.catching_up) continue;
      if (std::ranges::count(peer.unanswered, cache, &Chunk::cache) > 0) continue;
      if (cache->running_aside) {
        // after_step() starts it again.
        MOEHUB_PROBE("engine.mirror_waited_for_side_thread");
        cache->mirror.catching_up = false;
        continue;
      }
      send_chunk(*cache);
      peer.unanswered.push_back({cache, now + patience_us_});
    }
    if (!peer.unanswered.empty()) next = std::min(next, peer.unanswered.front().answer_due);
  }
  return next;
}

void Mirror::catch_up(const CachePtr& cache, Micros now) {
  MirrorProgress& progress = cache->mirror;
  if (progress.catching_up || now < progress.retry_at) return;
  MOEHUB_PROBE("engine.mirror_catch_up");
  progress.catching_up = true;
  peers_[progress.peer].behind.push_back(cache);
}

void Mirror::send_chunk(StreamCache& cache) {
  MirrorProgress& progress = cache.mirror;
  if (!progress.length) return send_and_ask(cache, 0, 0);
  const RowRange& range = cache.rows.range;
  const uint32_t from = std::min(*progress.length, range.length);
  const bool with_windows = from >= range.window_from;
  const size_t row_bytes = std::max<size_t>(1, cache.rows.storage->row_bytes(with_windows));
  const uint32_t count = std::max<size_t>(16, kChunkBytes / row_bytes);
  const uint32_t to = with_windows ? std::min(from + std::min(count, kRingSlack), range.length)
                                   : std::min({from + count, range.window_from, range.length});
  send_and_ask(cache, from, to);
  if (to == range.length) progress = {progress.peer, to};
}

void Mirror::send_and_ask(const StreamCache& cache, uint32_t from, uint32_t to) {
  const bool with_windows = from >= cache.rows.range.window_from;
  exported_.clear();
  if (from < to) cache.rows.storage->export_rows(from, to, with_windows, exported_);
  context_.transport.send(cache.mirror.peer, MirrorRows{cache.id, cache.span, cache.done, cache.rows.capacity,
                                                        from, to, with_windows, true, exported_});
}

}  // namespace moehub
