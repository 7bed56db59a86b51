#include "engine/hub/step_sender.h"

#include "base/check.h"
#include "engine/audit/samples.h"
#include "engine/guess/acceptance.h"

namespace moehub {
namespace {

constexpr size_t kMostBatchBytes = kMaxMessageBytes / 4;

}  // namespace

StepSender::StepSender(const EngineContext& context, const HeadWeights& head, const HubStreams& streams,
                       const RouteTable& routes, Flights& flights, HubReport& report, Callbacks callbacks)
    : context_(context),
      head_(head),
      streams_(streams),
      routes_(routes),
      flights_(flights),
      report_(report),
      callbacks_(std::move(callbacks)),
      row_bytes_(hidden_bytes(context.config)),
      departures_(context, std::bind_front(&StepSender::send_decoding, this)),
      pieces_(context, streams),
      flex_(streams),
      load_{.sizes = {tuning_.pass_prompt_rows, tuning_.prompt_window, tuning_.gathers}} {}

void StepSender::allow(const Allowance& allowance, Micros now) {
  allowance_ = allowance;
  pieces_.allow(allowance, now);
  flex_.allow(allowance.flex_decoding);
}

void StepSender::on_roster(const Roster& roster) {
  holders_.clear();
  for (const Holder& holder : roster.holders) holders_.push_back(Address::of(holder.node));
}

void StepSender::add_decoding(const HubStream& stream) {
  if (!stream.precedence.flex || flex_.keeps_turn(stream)) departures_.add(stream);
}

Micros StepSender::poll(Micros now) {
  now_ = now;
  const Micros next_report = report_load();
  while (HubStream* stream = flex_.next_to_go_on()) {
    // Its pause is no gap that anybody waits through.
    stream->progress_at = now_;
    if (callbacks_.keep_to_track(*stream, now_)) add_decoding(*stream);
  }
  const Micros next_departure = departures_.poll(period_us(), streams_in_laps_, now_);
  send_pieces();
  return std::min(next_departure, next_report);
}

// Streams that have recovered keep no more than their pace while others are still paused.
Micros StepSender::period_us() const {
  const uint32_t pace = context_.settings.kept_tokens_per_s;
  return pace > 0 && pieces_.has_replay_waiting() ? kSecond / pace : allowance_.period_us;
}

bool StepSender::lets_run_free(const HubStream& stream) const {
  return period_us() <= flights_.step_us() && (!stream.precedence.flex || flex_.has_turn(stream));
}

void StepSender::note_gone_on(HubStream& stream, Micros now) {
  now_ = now;
  count_gap(stream);
  ++stream.stamp.serial;
  ++stream.sent;
  stream.sent_at = now;
}

void StepSender::add_lap(Flight lap, Micros now) {
  streams_in_laps_ += lap.rows = lap.streams.size();
  lap.sent_at = now;
  flights_.add(std::move(lap));
}

void StepSender::send_pieces() {
  while (HubStream* stream = pieces_.next(now_)) {
    if (!callbacks_.keep_to_track(*stream, now_)) continue;
    Flight flight{stream->route};
    add_step(flight, *stream, tuning_.next_piece(stream->sent, stream->tokens.size() - stream->sent));
    pieces_.note_sent(*stream, flight.rows);
    batch_.rank = pieces_.rank_of(*stream);
    batch_.prompt_share = stream->precedence.flex ? kUsualPromptShare : allowance_.prompt_share;
    send(std::move(flight));
  }
}

void StepSender::send_decoding(const Route& route, std::span<const Ticket> tickets) {
  while (!tickets.empty()) {
    Flight flight{.route = route, .decoding = true};
    flight.streams.reserve(tickets.size());
    for (size_t guessed_rows = 0;
         !tickets.empty() && (flight.rows + guessed_rows) * row_bytes_ < kMostBatchBytes;
         tickets = tickets.subspan(1)) {
      HubStream* stream = streams_.find(tickets.front());
      if (!stream) continue;
      count_gap(*stream);
      report_.paced_us += now_ - stream->progress_at;
      add_step(flight, *stream, stream->tokens.size() - stream->sent);
      add_guess(*stream);
      guessed_rows += guess_of(batch_, batch_.steps.size() - 1).tokens.size();
    }
    departures_.note_sent(route, flight.streams.size());
    if (flight.rows > 0) send(std::move(flight));
  }
}

void StepSender::count_gap(const HubStream& stream) {
  if (stream.precedence.flex || stream.made() < 2) return;
  ++load_.gaps;
  load_.late_gaps +=
      1.0F * context_.settings.kept_tokens_per_s * (now_ - stream.sent_at) > kLateBeats * kSecond;
}

void StepSender::add_step(Flight& flight, HubStream& stream, uint32_t count) {
  MOEHUB_CHECK(stream.decoding == flight.decoding && stream.route == flight.route);
  MOEHUB_CHECK(stream.confirmed <= stream.sent && stream.sent < stream.tokens.size());
  MOEHUB_CHECK(count <= stream.tokens.size() - stream.sent);
  batch_.steps.resize(flight.streams.size());
  batch_.steps.push_back(stream.next_step(count));
  batch_.hidden.resize((flight.rows + count) * row_bytes_);
  for (uint32_t row = 0; row < count; ++row)
    head_.embed(stream.tokens[stream.sent++], &batch_.hidden[flight.rows++ * row_bytes_]);
  sample_embedding(context_, stream.tokens[stream.sent - 1], ByteView(batch_.hidden).last(row_bytes_));
  // Then it is the batch's only step.
  batch_.returns_all_rows = stream.is_scoring() && stream.sent > stream.wanted_row();
  batch_.is_inside_prompt = stream.sent < stream.layout.first_position();
  stream.sent_at = now_;
  flight.streams.push_back(Ticket::of(stream));
  flight.losses = std::max(flight.losses, stream.losses);
}

void StepSender::add_guess(HubStream& stream) {
  const uint32_t position = batch_.steps.back().position;
  const auto borne_out = std::span(stream.tokens).first(position).last(std::min(stream.borne_out, position));
  Guess guess{{borne_out.begin(), borne_out.end()}, guess_for(stream)};
  guess.hidden.resize(guess.tokens.size() * row_bytes_);
  for (size_t row = 0; row < guess.tokens.size(); ++row)
    head_.embed(guess.tokens[row], &guess.hidden[row * row_bytes_]);
  add_to_last_step(batch_, std::move(guess));
}

const GuessPrices& StepSender::prices_for(const HubStream& stream) const {
  static const GuessPrices kNone;
  return stream.precedence.flex ? kNone : prices_;
}

std::vector<Token> StepSender::guess_for(HubStream& stream) const {
  const uint32_t room = room_to_guess(stream.tokens.size(), stream.run_ahead_limit(), stream.room);
  return stream.drafter.guess({stream.tokens, room, stream.matcher.get(), stream.prompt_length},
                              prices_for(stream), context_.machine.guesses);
}

// While the budget holds anybody back, spare time is theirs.
void StepSender::review_prices() {
  prices_.clear();
  if (context_.settings.speculation == Speculation::kOff || streams_.size() == 0 || period_us() > 0 ||
      load_.prompts[kShortPrompts].is_held || load_.prompts[kLongPrompts].is_held)
    return;
  uint64_t positions = 0;
  streams_.for_each([&](const HubStream& stream) { positions += stream.tokens.size(); });
  const Micros round_trip_us = context_.delays.usual(holders_, &LinkDelays::Reading::as_a_rule).value_or(0);
  prices_ = pricer_.prices({.streams = std::max<uint32_t>(allowance_.group_streams, load_.decoding),
                            .runners = static_cast<uint32_t>(routes_.runners().size()),
                            .context = static_cast<uint32_t>(positions / streams_.size()),
                            .round_trip_us = round_trip_us});
}

void StepSender::send(Flight flight) {
  batch_.hub = context_.transport.self();
  batch_.span = 0;
  batch_.decoding = flight.decoding;
  batch_.route = flight.route;
  batch_.times.clear();
  detours_.divert(batch_.route, now_);
  flight.sent_at = now_;
  batch_.serial = flights_.add(std::move(flight));
  context_.transport.send(batch_.route.front().primary, batch_);
  batch_.guesses.clear();
  if (!runners_draw(context_.layout) || batch_.returns_all_rows) return;
  for (const Step& step : batch_.steps) {
    HubStream& stream = *streams_.find(step.id);
    if (stream.sent == stream.tokens.size()) callbacks_.on_token_awaited(stream);
  }
}

void StepSender::note_landed(const Flight& flight, std::span<const Guess> guesses, Micros now) {
  note_back(flight, now);
  if (!flight.decoding) return;
  uint32_t guessed_rows = 0;
  for (const Guess& guess : guesses) guessed_rows += guess.tokens.size();
  pricer_.note_batch(guessed_rows, now - flight.sent_at);
  landed_steps_ += flight.streams.size();
  landed_us_ += (now - flight.sent_at) * std::ssize(flight.streams);
}

void StepSender::note_back(const Flight& flight, Micros now) {
  if (flight.lap_serial != 0) {
    MOEHUB_CHECK(streams_in_laps_ >= flight.rows);
    streams_in_laps_ -= flight.rows;
    return;
  }
  if (flight.decoding) return departures_.note_back(flight.route, flight.streams.size());
  pieces_.note_back(flight.streams.front(), flight.rows, now);
}

Micros StepSender::report_load() {
  if (report_at_ == kNever ? streams_.size() == 0 : now_ < report_at_) return report_at_;
  flex_.review();
  load_.flex_decoding = flex_.decoding();
  load_.flex_paused = flex_.paused().size();
  load_.decoding = 0;
  streams_.for_each([this](const HubStream& stream) {
    load_.decoding +=
        stream.decoding && !stream.precedence.flex && stream.phase != HubStream::Phase::kWaiting;
  });
  if (landed_steps_ > 0) load_.step_us = std::exchange(landed_us_, 0) / std::exchange(landed_steps_, 0) + 1;
  if (load_.decoding + load_.flex_decoding == 0) load_.step_us = 0;
  // Slow to rise, so that it is the wire's own time and not that of queues in front of it.
  load_.wire_us = std::min(flights_.wire_us(), load_.wire_us == 0 ? kNever : load_.wire_us + 3);
  pieces_.report(load_, now_);
  review_prices();
  // The last report stands until the next stream comes.
  if (streams_.size() == 0) load_ = {.wire_us = load_.wire_us, .sizes = load_.sizes};
  context_.transport.send(context_.control_lane(), load_);
  load_.gaps = load_.late_gaps = 0;
  return report_at_ = streams_.size() == 0 ? kNever : now_ + kSchedulingPeriod;
}

std::vector<StreamId> StepSender::held_streams() const {
  std::vector<StreamId> ids;
  for (const Ticket& ticket : flex_.paused()) ids.push_back(ticket.id);
  for (const PromptKind kind : {kShortPrompts, kLongPrompts, kFlexPrompts}) {
    const PromptLoad& prompts = load_.prompts[kind];
    if (prompts.is_held && prompts.rows_away == 0) pieces_.add_streams_of(kind, ids);
  }
  return ids;
}

}  // namespace moehub
