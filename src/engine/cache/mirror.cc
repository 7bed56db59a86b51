#include "engine/cache/mirror.h"

#include "base/check.h"
#include "base/flipped_bit.h"
#include "base/probe.h"
#include "engine/tuning/caches.h"
#include "engine/tuning/waits.h"

namespace moehub {
namespace {

// Larger rows go in chunks, which no message limit or link queue can refuse.
constexpr size_t kMostGatheredBytes = kMaxMessageBytes / 2;

MirrorEntry entry_for(const StreamCache& cache, Stamp stamp, RowBlock block, bool is_spare) {
  return {.name = cache.name(),
          .span = cache.span(),
          .stamp = stamp,
          .capacity = cache.rows().lease().capacity(),
          .block = block,
          .is_spare = is_spare};
}

// Closes as much of the gap before `block` as its own runner's kept blocks can.
void take_kept_blocks(StreamCache& cache, RowBlock block) {
  uint32_t count = block.from / kBlockRows;
  if (!block.with_window_layers) count = std::min(count, cache.lease().blocks_in_memory());
  if (count * kBlockRows <= cache.rows().length() ||
      (block.with_window_layers && !cache.lease().can_start_after(count, false)))
    return;
  MOEHUB_PROBE("engine.mirror_took_kept_blocks");
  cache.take_blocks(count, block.with_window_layers);
}

}  // namespace

void Mirror::Peer::add_entry(MirrorEntry entry, SealedRows own) {
  entry.bytes = own.bytes.size();
  entries.push_back(std::move(entry));
  parities.push_back(own.parity);
}

void Mirror::add(const CachePtr& cache, const Step& step, const Hop& hop, RowBlock block, SealedRows rows,
                 Micros now) {
  for (size_t rank = 0; rank < hop.mirrors.size() && hop.mirrors[rank]; ++rank) {
    Peer& peer = peers_[hop.mirrors[rank]];
    if (const auto lag = peer.lags.find(cache.get()); lag != peer.lags.end()) {
      lag->second.stamp = step.stamp;
      lag->second.is_spare = rank > 0;
      if (lag->second.state != Lag::State::kLastChunkSent) continue;
    }
    MirrorEntry entry = entry_for(*cache, step.stamp, block, rank > 0);
    if (block.from == step.position) entry.outline = step.outline;
    const SealedRows sent = peer.rows.size() + rows.bytes.size() <= kMostGatheredBytes ? rows : SealedRows{};
    peer.rows.insert(peer.rows.end(), sent.bytes.begin(), sent.bytes.end());
    peer.add_entry(std::move(entry), sent);
    bool is_due = block.to - block.from > 1 || peer.rows.size() >= kFullMirrorBytes;
    if (block.to % kMirrorMarkPeriod == 0) {
      is_due |= std::ranges::count(peer.marked, cache) > 0;
      peer.marked.push_back(cache);
    }
    peer.send_at = std::min(peer.send_at, is_due ? now : now + waits::kMirrorLag);
  }
}

void Mirror::on_rows(Address from, const MirrorRows& message, Micros now) {
  // In a loop of its own, so that its cache misses overlap.
  for (const MirrorEntry& entry : message.entries) {
    const Rank rank = entry.is_spare ? Rank::kSpare : Rank::kMirror;
    CachePtr& cache = opened_.emplace_back(caches_.open(
        {entry.name, entry.span, entry.capacity, entry.block.to, entry.stamp, entry.outline, rank}));
    // An older driver's rows could carry the rings past where the new one is.
    if (cache && entry.stamp.driver < cache->newest().driver) cache = nullptr;
    if (cache) cache->note_use(entry.stamp, now);
  }
  ByteView rest = message.rows;
  for (size_t index = 0; index < opened_.size() && message.entries[index].bytes <= rest.size(); ++index) {
    const MirrorEntry& entry = message.entries[index];
    StreamCache* cache = opened_[index] && !opened_[index]->is_retired() ? opened_[index].get() : nullptr;
    if (cache && entry.outline && !cache->is_busy()) take_kept_blocks(*cache, entry.block);
    const auto rows =
        accept_rows(rest.first(entry.bytes),
                    index < message.parities.size() ? std::optional(message.parities[index]) : std::nullopt);
    const bool kept = cache && rows && cache->import_block(entry.block, *rows);
    rest = rest.subspan(entry.bytes);
    if (kept && !entry.wants_answer) continue;
    // A cache that has a step here is taken to have no room: one of the two routes is out of date.
    std::optional<uint32_t> length;
    if (cache && (kept || !cache->is_busy())) length = cache->rows().length();
    if (!cache && !names_all_blocks(entry.outline, entry.block.to)) length = 0;
    context_.transport.send(
        from, MirrorLength{entry.name, entry.span, entry.stamp, entry.is_spare, entry.wants_answer, length});
  }
  opened_.clear();
}

void Mirror::on_length(Address from, const MirrorLength& answer, Micros now) {
  const CachePtr cache = caches_.find(answer.name, answer.span);
  if (!cache) return;
  Peer& peer = peers_[from];
  const auto [found, is_new] = peer.lags.try_emplace(cache.get(), Lag{cache, answer.stamp, answer.is_spare});
  Lag& lag = found->second;
  // Otherwise it answers rows that were sent before the catch-up began.
  const bool was_asked = lag.state == Lag::State::kChunkSent || lag.state == Lag::State::kLastChunkSent;
  if (!is_new && !(answer.asked && was_asked)) return;
  MOEHUB_CHECK(peer.unanswered_bytes >= lag.unanswered_bytes);
  peer.unanswered_bytes -= std::exchange(lag.unanswered_bytes, 0);
  if (!answer.length) {
    lag.state = Lag::State::kRefused;
    lag.until = now + waits::kMirrorRetry;
    peer.next_expiry = std::min(peer.next_expiry, lag.until);
  } else if (lag.state == Lag::State::kLastChunkSent) {
    peer.lags.erase(found);
  } else {
    if (is_new) MOEHUB_PROBE("engine.mirror_catch_up");
    lag.state = Lag::State::kQueued;
    lag.length = *answer.length;
    lag.until = kNever;
    // A copy is of no use until it is whole, so one that has begun goes first.
    peer.queued.insert(is_new ? peer.queued.end() : peer.queued.begin(), cache);
  }
}

void Mirror::hurry() {
  for (auto& [address, peer] : peers_) {
    if (peer.send_at != kNever) peer.send_at = 0;
  }
}

Micros Mirror::poll(Micros now) {
  Micros next = kNever;
  for (auto& [address, peer] : peers_) {
    if (now >= peer.next_expiry) expire_lags(peer, now);
    if (add_next_chunk(peer, now)) next = now;
    if (now >= peer.send_at) send(address, peer);
    next = std::min({next, peer.send_at, peer.next_expiry});
  }
  return next;
}

void Mirror::expire_lags(Peer& peer, Micros now) {
  peer.next_expiry = kNever;
  for (auto next = peer.lags.begin(); next != peer.lags.end();) {
    const auto lag = next++;
    if (now < lag->second.until) {
      // Not at once, since each look visits every lag.
      if (lag->second.until != kNever) peer.next_expiry = now + waits::kMirrorRetry / 8;
      continue;
    }
    peer.unanswered_bytes -= lag->second.unanswered_bytes;
    peer.lags.erase(lag);
  }
}

bool Mirror::add_next_chunk(Peer& peer, Micros now) {
  if (peer.queued.empty() || peer.unanswered_bytes >= kCatchUpBytes) return false;
  const auto found =
      std::ranges::find_if(peer.queued, [](const CachePtr& cache) { return !cache->is_lent(); });
  if (found == peer.queued.end()) return false;
  const CachePtr cache = std::move(*found);
  peer.queued.erase(found);
  if (cache->is_retired()) {
    peer.lags.erase(cache.get());
  } else {
    add_chunk(peer, peer.lags.at(cache.get()), now);
  }
  return !peer.queued.empty();
}

void Mirror::add_chunk(Peer& peer, Lag& lag, Micros now) {
  MOEHUB_CHECK(lag.state == Lag::State::kQueued && lag.unanswered_bytes == 0);
  const CacheRows& rows = lag.cache->rows();
  const size_t entries_before = peer.entries.size();
  const size_t bytes_before = peer.rows.size();
  uint32_t from = std::min(lag.length, rows.length());
  const bool sends_rows = std::exchange(lag.has_names, true) || rows.length() - from < kBlockRows;
  if (!sends_rows) {
    const uint32_t most_kept = rows.shape().has_windows() ? rows.window_from() : rows.length();
    peer.add_entry(entry_for(*lag.cache, lag.stamp, {most_kept, most_kept}, lag.is_spare), {});
  }
  // The windows move on, so they go whole if any message can hold them.
  for (bool goes_on = sends_rows; goes_on; goes_on = from == rows.window_from() && from < rows.length()) {
    const bool with_windows = from >= rows.window_from();
    const size_t row_bytes = std::max<size_t>(1, rows.shape().row_bytes(with_windows));
    const size_t most_rows = std::max<size_t>(1, kMostGatheredBytes / 2 / row_bytes);
    const size_t count = with_windows && rows.window_from() > 0
                             ? most_rows
                             : std::min(most_rows, std::max(kLeastCatchUpRows, kCatchUpBytes / row_bytes));
    const RowBlock block{from,
                         static_cast<uint32_t>(std::min<size_t>(
                             from + count, with_windows ? rows.length() : rows.window_from())),
                         with_windows};
    peer.add_entry(entry_for(*lag.cache, lag.stamp, block, lag.is_spare),
                   rows.export_block(block, peer.rows));
    from = block.to;
  }

  const bool is_last = from == rows.length();
  peer.entries[entries_before].outline = lag.cache->whole_outline();
  peer.entries.back().wants_answer = true;
  lag.state = is_last ? Lag::State::kLastChunkSent : Lag::State::kChunkSent;
  lag.unanswered_bytes = peer.rows.size() - bytes_before + rows.lease().blocks().size() * sizeof(BlockName);
  lag.until = now + waits::kMirrorRetry;
  peer.unanswered_bytes += lag.unanswered_bytes;
  peer.next_expiry = std::min(peer.next_expiry, lag.until);
  peer.send_at = now;
}

void Mirror::send(Address address, Peer& peer) {
  // The mirror would refuse them too, but could not tell whose memory is at fault.
  if (byte_parity(parity_of(peer.rows) ^ parity_of(peer.parities)) != 0)
    report_flipped_bit("cache rows on their way to a mirror");
  MirrorRows message{std::move(peer.entries), peer.rows, peer.parities};
  context_.transport.send(address, message);
  peer.entries = std::move(message.entries);
  peer.entries.clear();
  peer.rows.clear();
  peer.parities.clear();
  peer.marked.clear();
  peer.send_at = kNever;
}

}  // namespace moehub
