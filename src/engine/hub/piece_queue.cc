#include "engine/hub/piece_queue.h"

namespace moehub {
namespace {

// Enough for a piece on each of a hundred threads and as many on the wire, from all hubs together.
constexpr uint32_t kMostRowsAway = 36'000;
// Well inside what a link queues.
constexpr size_t kMostBytesAway = 16 << 20;

constexpr Micros kHandicapPerRow = 30;
constexpr Micros kHandicapIfNew = kSecond;
constexpr Micros kHandicapIfUnread = 10 * kSecond;

}  // namespace

PieceQueue::PieceQueue(const EngineContext& context, const HubStreams& streams)
    : streams_(streams),
      tuning_(context.config, context.layout),
      most_rows_away_(std::max<size_t>(
          2 * tuning_.prompt_window,
          std::min<size_t>(kMostRowsAway, kMostBytesAway / hidden_bytes(context.config)) / context.hubs)) {}

void PieceQueue::add(const HubStream& stream, Micros now) {
  const bool is_replay = stream.made() > 0;
  const Micros turn = now + static_cast<Micros>(stream.tokens.size() - stream.sent) * kHandicapPerRow +
                      (is_replay ? 0 : kHandicapIfNew) + (stream.has_reader ? 0 : kHandicapIfUnread);
  by_turn_.emplace(turn, Entry{Ticket::of(stream), is_replay});
  replays_ += is_replay;
}

void PieceQueue::give_way(bool streams_are_late) {
  const uint32_t rows = streams_are_late ? std::min(allowed_rows_away_, rows_away_) / 4 * 3
                                         : allowed_rows_away_ + allowed_rows_away_ / 8;
  allowed_rows_away_ = std::clamp(rows, 2 * tuning_.pass_prompt_rows, most_rows_away_);
}

HubStream* PieceQueue::next() {
  for (auto entry = by_turn_.begin(); entry != by_turn_.end() && !is_full();) {
    HubStream* stream = streams_.find(entry->second.ticket);
    if (!stream || stream->decoding || stream->sent == stream->tokens.size()) {
      replays_ -= entry->second.is_replay;
      entry = by_turn_.erase(entry);
    } else if (stream->sent - stream->confirmed + tuning_.piece_rows(stream->sent) <= tuning_.prompt_window) {
      return stream;
    } else {
      ++entry;
    }
  }
  return nullptr;
}

}  // namespace moehub
