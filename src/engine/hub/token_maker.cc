#include "engine/hub/token_maker.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "engine/audit/samples.h"
#include "engine/guess/acceptance.h"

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

// A guess's rows share one reading of the head, unless each needs a mask that follows from the token before.
void TokenMaker::add(HubStream& stream, ByteView last_row, Guess guess) {
  const uint32_t guessed = guess.tokens.size();
  stream.guess = guessed == 0 ? nullptr : std::make_shared<const Guess>(std::move(guess));
  if (stream.matcher) return masks_.add(stream, last_row);
  queue(stream, stream.confirmed, last_row);
  for (uint32_t count = 1; count <= guessed; ++count)
    queue(stream, stream.confirmed + count, stream.guess->row(count - 1), count);
}

void TokenMaker::on_mask(const HubStream& stream, ByteView last_row) {
  if (!last_row.empty()) return queue(stream, stream.confirmed, last_row, stream.borne_out);
  if (stream.confirmed < stream.sent) callbacks_.on_early_mask(stream);
}

void TokenMaker::accept(const HubStream& stream, ByteView last_row, std::span<const uint32_t> entries,
                        const Guess& guess, Micros now) {
  Row row{Ticket::of(stream), stream.confirmed, now};
  // The runner went as far as the hub will, or further only past a stop string. Else the rows count as lost.
  const size_t words = stream.layout.entry_words();
  for (bool goes_on = true; goes_on; ++row.position, ++row.guessed) {
    const bool is_sound = entries.size() >= words && entries[words - 1] < context_.config.vocabulary;
    const std::span<const uint32_t> entry = entries.first(is_sound ? words : 0);
    entries = entries.subspan(entry.size());
    goes_on = hand_over(row, row.guessed == 0 ? last_row : guess.row(row.guessed - 1), &guess, entry, now);
  }
}

bool TokenMaker::score_prompt(const HubStream& stream, ByteView rows, uint32_t end) {
  // The confirmed rows' scores may still be on their way.
  const uint32_t first = std::max(stream.wanted_row(), stream.confirmed);
  if (end - rows.size() / row_bytes_ > first) return false;
  for (uint32_t row = first; row < std::min<uint32_t>(end, stream.tokens.size() - 1); ++row)
    queue(stream, row + 1, rows.last((end - row) * row_bytes_).first(row_bytes_));
  return true;
}

void TokenMaker::queue(const HubStream& stream, uint32_t position, ByteView hidden, uint32_t guessed) {
  std::deque<Row>& line = stream.is_scoring() ? to_score_ : to_draw_;
  line.push_back({Ticket::of(stream),
                  position,
                  context_.clock.now(),
                  {hidden.begin(), hidden.end()},
                  false,
                  guessed,
                  stream.is_scoring() ? nullptr : stream.guess});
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
    if (stream == nullptr || (row->guessed > 0 && row->guess != stream->guess)) {
      row = line.erase(row);
      continue;
    }
    SteeredStream steered{stream->extras.get(), stream->tokens, stream->prompt_length};
    if (stream->matcher) steered.allowed = stream->matcher->mask_for(row->is_redraw);
    const Sampling sampling = row->is_redraw ? Matcher::for_redraw(stream->sampling) : stream->sampling;
    const Draw draw{row->hidden, sampling, row->position - row->guessed, steered};
    draws_.push_back(row->guessed == 0 ? draw : draw_after(*row->guess, row->guessed, draw));
    ++row;
  }
  return draws_;
}

// All the rows that have come back since the last poll share one reading of the head.
void TokenMaker::draw_here(std::deque<Row>& line) {
  if (line.empty()) return;
  words_.resize(draws_for(line, line.size()).size());
  sampler_.next_tokens(head_, draws_, words_, context_.machine.pool);
  sample_draws(context_, draws_, sampler_);
  const Micros now = context_.clock.now();
  for (size_t index = 0; index < words_.size(); ++index) {
    hand_over(line.front(), line.front().hidden, line.front().guess.get(), sampler_.entry(index), now);
    line.pop_front();
  }
  send_made();
}

Micros TokenMaker::draw_at_workers() {
  const Micros now = context_.clock.now();
  while (std::optional<SplitHead::Entries> entries = split_head_.take_ended()) {
    MOEHUB_CHECK(!batches_.empty() && (entries->empty() || entries->size() == batches_.front().size()));
    entries->resize(batches_.front().size());
    for (size_t index = 0; const Row& row : batches_.front())
      hand_over(row, row.hidden, row.guess.get(), (*entries)[index++], now);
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
bool TokenMaker::hand_over(const Row& row, ByteView hidden, const Guess* guess,
                           std::span<const uint32_t> entry, Micros now) {
  HubStream* stream = streams_.find(row.ticket);
  if (stream == nullptr) return false;
  if (row.guessed > 0 &&
      (row.position != stream->tokens.size() || !is_borne_out(*guess, row.guessed, stream->tokens)))
    return false;
  if (entry.empty() || row.position != stream->wanted_row() + 1) {
    callbacks_.on_rows_lost(*stream, now);
    return false;
  }
  if (stream->matcher && !row.is_redraw && row.position >= stream->prompt_length &&
      stream->matcher->needs_redraw(entry.back())) {
    to_draw_.emplace_back(row).is_redraw = true;
    return false;
  }
  if (row.position < stream->tokens.size()) {
    scored_at_ = now;
    if (const Finish finish = take_entry(*stream, entry, hidden, now); finish != Finish::kNone)
      callbacks_.on_token(*stream, finish, now);
    return false;
  }

  MOEHUB_CHECK(row.position == stream->tokens.size());
  const Token token = entry.back();
  const Finish finish = take_entry(*stream, entry, hidden, now);
  if (stream->decoding && row.guessed == 0) report_.sample_us += now - row.queued_at;
  if (stream->matcher) stream->matcher->push(token);
  stream->tokens.push_back(token);
  if (finish != Finish::kNone || !guess || !is_borne_out(*guess, row.guessed + 1, stream->tokens)) {
    stream->guess.reset();
    callbacks_.on_token(*stream, finish, now);
    return false;
  }
  MOEHUB_PROBE("guess.borne_out");
  ++report_.accepted_tokens;
  ++stream->borne_out;
  ++stream->confirmed;
  ++stream->sent;
  if (stream->matcher) masks_.add(*stream, guess->row(row.guessed));
  return true;
}

Finish TokenMaker::take_entry(HubStream& stream, std::span<const uint32_t> entry, ByteView hidden,
                              Micros now) {
  const uint32_t index = stream.words / entry.size();
  const bool is_next_token = !stream.is_scoring();
  // An earlier driver may have saved the start of it.
  std::span<const uint32_t> unsaved = entry.subspan(stream.words % entry.size());
  if (stream.is_being_checked()) {
    const auto left = std::span(stream.doubted).subspan(stream.words);
    const auto saved = left.first(std::min(left.size(), entry.size()));
    const bool differs = !std::ranges::equal(saved, entry.first(saved.size()));
    if ((differs || saved.size() == left.size()) &&
        !callbacks_.may_go_on(stream, {differs, index, digest_of(bytes_in(entry)), digest_of(hidden)}, now))
      return Finish::kDiverged;
    MOEHUB_PROBE("audit.token_checked");
    stream.words += saved.size();
    unsaved = entry.subspan(saved.size());
  }
  for (const uint32_t word : unsaved)
    made_.tokens.push_back({stream.id, stream.words++, word, Finish::kNone, stream.stamp.driver});
  if (!is_next_token) return Finish::kNone;
  const Finish finish = stream.answer.push_for_finish(entry.back());
  if (unsaved.empty()) return Finish::kNone;
  ++report_.tokens;
  return made_.tokens.back().finish = finish;
}

void TokenMaker::send_made() {
  if (!made_.tokens.empty()) context_.transport.send(context_.control_lane(), made_);
  made_.tokens.clear();
}

}  // namespace moehub
