#include "engine/hub/piece_queue.h"

#include <bit>

#include "base/check.h"
#include "engine/tuning/passes.h"

namespace moehub {
namespace {

// Well inside what a link queues.
constexpr size_t kMostBytesAway = 16 << 20;

constexpr uint8_t kFirstPromptRank = 32;
constexpr uint8_t kFirstFlexRank = 64;

uint32_t rows_left(const HubStream& stream) { return stream.tokens.size() - stream.sent; }

}  // namespace

PieceQueue::PieceQueue(const EngineContext& context, const HubStreams& streams)
    : streams_(streams),
      tuning_(context.tuning),
      most_rows_away_(std::max<size_t>(
          2 * tuning_.prompt_window,
          std::min<size_t>(kMostRowsAway, kMostBytesAway / hidden_bytes(context.config)) / context.hubs)) {}

void PieceQueue::add(const HubStream& stream) {
  size_t kind = rows_left(stream) <= kShortPromptRows ? kShortPrompts : kLongPrompts;
  if (stream.made() > 0 && stream.has_reader) kind = kReplays;
  Line& line = lines_[stream.precedence.flex ? size_t{kFlexPrompts} : kind];
  line.by_turn.emplace(
      line.rows_sent + rows_left(stream) * kHandicapPerRow + (stream.has_reader ? 0 : kHandicapIfUnread),
      Ticket::of(stream));
}

uint8_t PieceQueue::rank_of(const HubStream& stream) const {
  const uint8_t size = 1 + std::bit_width((stream.tokens.size() - stream.start) / tuning_.pass_prompt_rows);
  return size + (stream.precedence.flex ? kFirstFlexRank : stream.made() > 0 ? 0 : kFirstPromptRank);
}

void PieceQueue::advance(Micros now) {
  const float passed_us = std::max<Micros>(now - advanced_at_, 0);
  advanced_at_ = std::max(advanced_at_, now);
  for (size_t kind = 0; kind < kPromptKinds; ++kind) {
    Line& line = lines_[kind];
    const float window = tuning_.prompt_window;
    line.row_us += line.rows_away * passed_us;
    // A short prompt that comes after a quiet time goes at full speed.
    line.credit_rows = std::clamp(
        line.credit_rows + (line.allowed_rows - line.rows_away) * passed_us / kAllowanceAveragingUs, -window,
        kind == kShortPrompts ? window : 0);
  }
}

void PieceQueue::allow(const Allowance& allowance, Micros now) {
  advance(now);
  for (size_t kind = 0; kind < kPromptKinds; ++kind) lines_[kind].allowed_rows = allowance.rows_away[kind];
}

bool PieceQueue::may_send(const HubStream& stream) const {
  // A scored prompt's rows wait at the hub until the head has had them.
  const uint32_t settled = std::min(stream.confirmed, stream.wanted_row());
  return !stream.decoding && rows_left(stream) > 0 &&
         stream.sent - settled + tuning_.piece_rows(stream.sent) <= tuning_.prompt_window;
}

Ticket* PieceQueue::first_in(Line& line) {
  for (auto entry = line.by_turn.begin(); entry != line.by_turn.end();) {
    HubStream* stream = streams_.find(entry->second);
    if (stream && may_send(*stream)) return &entry->second;
    const bool is_done = !stream || stream->decoding || rows_left(*stream) == 0;
    entry = is_done ? line.by_turn.erase(entry) : std::next(entry);
  }
  return nullptr;
}

// The two swap turns, and a prompt that has begun keeps its own. So a turn serves one prompt, and an owner's
// priorities cost the others nothing.
HubStream* PieceQueue::give_turn_to_most_urgent(Line& line, Ticket& first) {
  HubStream* stream = streams_.find(first);
  if (stream->sent > stream->start) return stream;
  Ticket* chosen = &first;
  for (auto& [turn, ticket] : line.by_turn) {
    HubStream* other = streams_.find(ticket);
    if (other && other->precedence.priority < stream->precedence.priority && other->owner == stream->owner &&
        may_send(*other)) {
      stream = other;
      chosen = &ticket;
    }
  }
  std::swap(first, *chosen);
  return stream;
}

HubStream* PieceQueue::next(Micros now) {
  advance(now);
  for (const size_t kind : std::array<size_t, 4>{kReplays, kShortPrompts, kLongPrompts, kFlexPrompts}) {
    Line& line = lines_[kind];
    // No line shuts out another.
    if (is_full() && line.rows_away >= tuning_.prompt_window) continue;
    const bool is_allowed = line.rows_away < line.allowed_rows + line.credit_rows;
    Ticket* first = is_allowed || !line.is_held ? first_in(line) : nullptr;
    if (!first) continue;
    chosen_line_ = kind;
    if (is_allowed) return give_turn_to_most_urgent(line, *first);
    line.is_held = true;
  }
  return nullptr;
}

void PieceQueue::note_sent(const HubStream& stream, uint32_t rows) {
  Away& away = away_.try_emplace(Ticket::of(stream), Away{chosen_line_}).first->second;
  away.rows += rows;
  lines_[away.line].rows_away += rows;
  lines_[away.line].rows_sent += rows;
  rows_away_ += rows;
  prompts_done_ += rows_left(stream) == 0 && away.line == kShortPrompts;
}

void PieceQueue::note_back(const Ticket& ticket, uint32_t rows, Micros now) {
  advance(now);
  Away& away = away_.at(ticket);
  MOEHUB_CHECK(away.rows >= rows);
  lines_[away.line].rows_away -= rows;
  rows_away_ -= rows;
  away.rows -= rows;
  if (away.rows == 0) away_.erase(ticket);
}

void PieceQueue::report(HubLoad& load, Micros now) {
  advance(now);
  const float period_us = std::max<Micros>(1, now - std::exchange(reported_at_, now));
  load.prompts_done = std::exchange(prompts_done_, 0);
  for (size_t kind = 0; kind < kPromptKinds; ++kind) {
    Line& line = lines_[kind];
    load.prompts[kind] = {static_cast<uint32_t>(line.by_turn.size()), !line.by_turn.empty(),
                          std::exchange(line.row_us, 0) / period_us, std::exchange(line.is_held, false)};
  }
}

void PieceQueue::add_streams_of(PromptKind kind, std::vector<StreamId>& ids) const {
  for (const auto& [turn, ticket] : lines_[kind].by_turn) ids.push_back(ticket.id);
}

}  // namespace moehub
