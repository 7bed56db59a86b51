#include "engine/hub/token_maker.h"

#include <algorithm>

namespace moehub {

TokenMaker::TokenMaker(const EngineContext& context, const HeadWeights& head, HubStreams& streams,
                       const RouteTable& routes, HubReport& report, Callbacks callbacks)
    : context_(context),
      head_(head),
      streams_(streams),
      report_(report),
      callbacks_(std::move(callbacks)),
      row_bytes_(hidden_bytes(context.config)),
      masks_(context.clock, streams, std::bind_front(&TokenMaker::on_mask, this)),
      split_head_(context, head, routes) {}

void TokenMaker::add(const HubStream& stream, ByteView last_row) {
  if (stream.matcher) return masks_.add(stream, last_row);
  queue(stream, stream.confirmed, last_row);
}

void TokenMaker::on_mask(const HubStream& stream, ByteView last_row) {
  if (!last_row.empty()) return queue(stream, stream.confirmed, last_row);
  if (stream.confirmed < stream.sent) callbacks_.on_early_mask(stream);
}

void TokenMaker::accept(const HubStream& stream, std::span<const uint32_t> entry, Micros now) {
  const bool is_sound =
      entry.size() == stream.layout.entry_words() && entry.back() < context_.config.vocabulary;
  hand_over({Ticket::of(stream), stream.confirmed, now}, entry.first(is_sound ? entry.size() : 0), now);
}

bool TokenMaker::score_prompt(const HubStream& stream, ByteView rows, uint32_t end) {
  // The confirmed rows' scores may still be on their way.
  const uint32_t first = std::max(stream.wanted_row(), stream.confirmed);
  if (end - rows.size() / row_bytes_ > first) return false;
  for (uint32_t row = first; row < std::min(end, stream.prompt_length - 1); ++row)
    queue(stream, row + 1, rows.last((end - row) * row_bytes_).first(row_bytes_));
  return true;
}

void TokenMaker::queue(const HubStream& stream, uint32_t position, ByteView hidden) {
  std::deque<Row>& line = stream.is_scoring() ? to_score_ : to_draw_;
  line.push_back({Ticket::of(stream), position, context_.clock.now(), {hidden.begin(), hidden.end()}});
}

bool TokenMaker::take(const Envelope& envelope) {
  if (!envelope.read(reply_)) return false;
  split_head_.on_reply(envelope.from, reply_);
  return true;
}

Micros TokenMaker::poll() {
  send_made();
  masks_.poll();
  if (context_.layout.splits_head) return draw_at_workers();
  draw_here(to_draw_);
  draw_here(to_score_);
  draw_here(to_draw_);  // the redraws
  return kNever;
}

std::span<const Draw> TokenMaker::draws_for(std::deque<Row>& line, size_t most) {
  draws_.clear();
  for (auto row = line.begin(); row != line.end() && draws_.size() < most;) {
    const HubStream* stream = streams_.find(row->ticket);
    if (stream == nullptr) {
      row = line.erase(row);
      continue;
    }
    SteeredStream steered{stream->extras.get(), stream->tokens, stream->prompt_length};
    if (stream->matcher) steered.allowed = stream->matcher->mask_for(row->is_redraw);
    const Sampling sampling = row->is_redraw ? Matcher::for_redraw(stream->sampling) : stream->sampling;
    draws_.push_back({row->hidden, sampling, row->position, steered});
    ++row;
  }
  return draws_;
}

// All the rows that have come back since the last poll share one reading of the head.
void TokenMaker::draw_here(std::deque<Row>& line) {
  if (line.empty()) return;
  words_.resize(draws_for(line, line.size()).size());
  sampler_.next_tokens(head_, draws_, words_, context_.machine.pool);
  const Micros now = context_.clock.now();
  for (size_t index = 0; index < words_.size(); ++index) {
    hand_over(line.front(), sampler_.entry(index), now);
    line.pop_front();
  }
  send_made();
}

Micros TokenMaker::draw_at_workers() {
  const Micros now = context_.clock.now();
  while (const std::optional<std::vector<TokenSearch>> searches = split_head_.take_ended()) {
    for (size_t index = 0; const Row& row : batches_.front()) {
      words_.clear();
      if (!searches->empty()) (*searches)[index++].append_entry(words_);
      hand_over(row, words_, now);
    }
    batches_.pop_front();
    if (batches_until_scored_ > 0) --batches_until_scored_;
    send_made();
  }
  const size_t under_way = batches_.size();
  const Micros begin_at = to_draw_.empty() ? kNever : gathered_at();
  while (now >= begin_at && !to_draw_.empty() && split_head_.has_room()) send_batch(to_draw_);
  // One batch of scores at a time, so that neither kind can keep the other waiting for long.
  while (batches_until_scored_ == 0 && !to_score_.empty()) {
    if (send_batch(to_score_)) batches_until_scored_ = batches_.size();
  }
  // A batch may have failed at once.
  if (batches_.size() > under_way) return 0;
  return std::min(split_head_.poll(), now < begin_at ? begin_at : kNever);
}

bool TokenMaker::send_batch(std::deque<Row>& line) {
  if (draws_for(line, split_head_.batch_rows()).empty()) return false;
  const auto end = line.begin() + static_cast<ptrdiff_t>(split_head_.begin(draws_));
  batches_.emplace_back(std::move_iterator(line.begin()), std::move_iterator(end));
  line.erase(line.begin(), end);
  return true;
}

// A round's rows come back from each runner in turn, and a batch costs the same messages whatever its size.
// So the first rows wait a little for those that left with them.
Micros TokenMaker::gathered_at() const {
  const Row& first = to_draw_.front();
  const HubStream* stream = streams_.find(first.ticket);
  if (stream == nullptr || to_draw_.size() >= split_head_.batch_rows()) return 0;
  const Micros left_by = stream->sent_at + (first.queued_at - stream->sent_at) / 4;
  bool expects_more = false;
  streams_.for_each([&](const HubStream& other) {
    expects_more |= other.phase == HubStream::Phase::kRunning && other.decoding &&
                    other.confirmed < other.sent && (other.sent_at <= left_by || !stream->decoding);
  });
  return expects_more ? first.queued_at + split_head_.product_us() / 4 : 0;
}

// An empty `entry` is that of a draw that failed.
void TokenMaker::hand_over(const Row& row, std::span<const uint32_t> entry, Micros now) {
  HubStream* stream = streams_.find(row.ticket);
  if (stream == nullptr) return;
  if (entry.empty() || row.position != stream->wanted_row() + 1) return callbacks_.on_rows_lost(*stream, now);
  if (stream->matcher && !row.is_redraw && row.position >= stream->prompt_length &&
      stream->matcher->needs_redraw(entry.back())) {
    to_draw_.emplace_back(row).is_redraw = true;
    return;
  }
  // An earlier driver may have saved the start of it.
  for (const uint32_t word : entry.subspan(stream->words % entry.size()))
    made_.tokens.push_back({stream->id, stream->words++, word, Finish::kNone, stream->stamp.driver});
  if (row.position < stream->prompt_length) {
    scored_at_ = now;
    return;
  }

  const Token token = entry.back();
  made_.tokens.back().finish = stream->answer.push_for_finish(token);
  ++report_.tokens;
  if (stream->decoding) report_.sample_us += now - row.queued_at;
  if (stream->matcher) stream->matcher->push(token);
  stream->tokens.push_back(token);
  callbacks_.on_token(*stream, made_.tokens.back().finish, now);
}

void TokenMaker::send_made() {
  if (!made_.tokens.empty()) context_.transport.send(Address::of(context_.transport.self().node()), made_);
  made_.tokens.clear();
}

}  // namespace moehub
