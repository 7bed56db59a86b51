#include "engine/hub/token_maker.h"

namespace moehub {
namespace {

Sampler::Draw draw_of(const HubStream& stream, ByteView hidden, uint32_t position) {
  SteeredStream steered{stream.extras.get(), stream.tokens, stream.prompt_length};
  if (stream.matcher) steered.allowed = stream.matcher->allowed();
  return {hidden, stream.sampling, position, steered};
}

}  // namespace

TokenMaker::TokenMaker(const EngineContext& context, const HeadWeights& head, HubStreams& streams,
                       HubReport& report, OnToken on_token)
    : context_(context),
      head_(head),
      streams_(streams),
      report_(report),
      on_token_(std::move(on_token)),
      control_(Address::of(context.transport.self().node())),
      row_bytes_(hidden_bytes(context.config)),
      masks_(context.clock, streams, std::bind_front(&TokenMaker::queue_draw, this)) {}

void TokenMaker::add(const HubStream& stream, ByteView last_row) {
  if (stream.matcher) return masks_.add(stream, last_row);
  queue_draw(stream, last_row);
}

Micros TokenMaker::poll() {
  const Micros next_mask = masks_.poll();
  if (!to_sample_.empty()) make_tokens();
  return next_mask;
}

void TokenMaker::queue_draw(const HubStream& stream, ByteView hidden) {
  to_sample_.push_back(Ticket::of(stream));
  last_hiddens_.insert(last_hiddens_.end(), hidden.begin(), hidden.end());
}

void TokenMaker::score_prompt(HubStream& stream, ByteView rows, uint32_t end) {
  draws_.clear();
  for (uint32_t row = stream.wanted_row(); row < std::min(end, stream.prompt_length - 1); ++row)
    draws_.push_back(draw_of(stream, rows.last((end - row) * row_bytes_).first(row_bytes_), row + 1));
  draw();
  for (size_t index = 0; index < draws_.size(); ++index) add_entry(stream, sampler_.entry(index));
  if (!made_.tokens.empty()) context_.transport.send(control_, made_);
}

void TokenMaker::draw() {
  drawn_.resize(draws_.size());
  sampler_.next_tokens(head_, draws_, drawn_, context_.machine.pool);
  now_ = context_.clock.now();
  made_.tokens.clear();
}

// An earlier driver may have saved the start of it.
void TokenMaker::add_entry(HubStream& stream, std::span<const uint32_t> entry) {
  for (const uint32_t word : entry.subspan(stream.words % entry.size()))
    made_.tokens.push_back({stream.id, stream.words++, word});
}

// For all the rows that have come back since the last poll, which share one reading of the head.
void TokenMaker::make_tokens() {
  const Micros began = context_.clock.now();
  draws_.clear();
  drawing_.clear();
  for (size_t index = 0; index < to_sample_.size(); ++index) {
    // A stream that has since begun to recover computes its last row again.
    HubStream* stream = streams_.find(to_sample_[index]);
    if (!stream) continue;
    drawing_.push_back(stream);
    draws_.push_back(
        draw_of(*stream, ByteView(last_hiddens_).subspan(index * row_bytes_, row_bytes_), stream->confirmed));
  }
  draw();
  for (size_t index = 0; index < drawn_.size(); ++index) {
    if (drawing_[index]->decoding) report_.sample_us += now_ - began;
    add_entry(*drawing_[index], sampler_.entry(index));
    add_token(*drawing_[index], drawn_[index]);
  }
  if (!made_.tokens.empty()) context_.transport.send(control_, made_);
  to_sample_.clear();
  last_hiddens_.clear();
}

void TokenMaker::add_token(HubStream& stream, Token token) {
  made_.tokens.back().finish = stream.answer.push_for_finish(token);
  ++report_.tokens;
  if (stream.matcher) stream.matcher->push(token);
  stream.tokens.push_back(token);
  on_token_(stream, made_.tokens.back().finish, now_);
}

}  // namespace moehub
