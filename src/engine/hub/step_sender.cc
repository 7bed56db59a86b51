#include "engine/hub/step_sender.h"

namespace moehub {
namespace {

constexpr size_t kMostBatchBytes = kMaxMessageBytes / 4;

}  // namespace

StepSender::StepSender(const EngineContext& context, const HeadWeights& head, const HubStreams& streams,
                       Flights& flights, HubReport& report, KeepToTrack keep_to_track)
    : context_(context),
      tuning_(context.config, context.layout),
      head_(head),
      streams_(streams),
      flights_(flights),
      report_(report),
      keep_to_track_(std::move(keep_to_track)),
      row_bytes_(hidden_bytes(context.config)),
      pace_(context.settings),
      departures_(context, std::bind_front(&StepSender::send_decoding, this)),
      pieces_(context, streams) {}

void StepSender::review_pace() {
  pace_.note_wire(flights_.wire_us());
  pieces_.give_way(pace_.is_late(flights_.step_us(), report_.decoding_streams));
  report_.room_streams = pace_.room(flights_.step_us(), report_.decoding_streams);
}

Micros StepSender::poll(Micros now) {
  now_ = now;
  // Streams that have recovered keep no more than their pace while others are still paused.
  const Micros next = departures_.poll(pieces_.has_replay_waiting()
                                           ? pace_.kept_period_us()
                                           : pace_.period_us(flights_.step_us(), report_.decoding_streams),
                                       now_);
  while (HubStream* stream = pieces_.next()) {
    if (!keep_to_track_(*stream, now_)) continue;
    Flight flight{stream->route};
    const uint32_t piece = tuning_.piece_rows(stream->sent);
    const uint32_t end = stream->tokens.size();
    add_step(flight, *stream, std::min(piece - stream->sent % piece, end - stream->sent));
    pieces_.note_sent(flight.rows);
    send(std::move(flight));
  }
  return next;
}

void StepSender::send_decoding(const Route& route, std::span<const Ticket> tickets) {
  while (!tickets.empty()) {
    Flight flight{.route = route, .decoding = true};
    flight.streams.reserve(tickets.size());
    for (; !tickets.empty() && flight.rows * row_bytes_ < kMostBatchBytes; tickets = tickets.subspan(1)) {
      HubStream* stream = streams_.find(tickets.front());
      if (!stream) continue;
      report_.paced_us += now_ - stream->progress_at;
      add_step(flight, *stream, stream->tokens.size() - stream->sent);
    }
    departures_.note_sent(route, flight.streams.size());
    if (flight.rows > 0) send(std::move(flight));
  }
}

void StepSender::add_step(Flight& flight, HubStream& stream, uint32_t count) {
  batch_.steps.resize(flight.streams.size());
  batch_.steps.push_back(stream.next_step(count));
  batch_.hidden.resize((flight.rows + count) * row_bytes_);
  for (uint32_t row = 0; row < count; ++row)
    head_.embed(stream.tokens[stream.sent++], &batch_.hidden[flight.rows++ * row_bytes_]);
  batch_.returns_all_rows = stream.is_scoring();  // then it is the batch's only step
  batch_.is_inside_prompt = stream.sent < stream.layout.first_position();
  stream.sent_at = now_;
  flight.streams.push_back(Ticket::of(stream));
  flight.losses = std::max(flight.losses, stream.losses);
}

void StepSender::send(Flight flight) {
  batch_.hub = context_.transport.self();
  batch_.span = 0;
  batch_.decoding = flight.decoding;
  batch_.prompt_share = pace_.prompt_share(flights_.step_us(), report_.decoding_streams, pieces_.is_full());
  batch_.route = flight.route;
  batch_.times.clear();
  detours_.divert(batch_.route, now_);
  flight.sent_at = now_;
  batch_.serial = flights_.add(std::move(flight));
  context_.transport.send(batch_.route.front().primary, batch_);
}

void StepSender::note_back(const Flight& flight) {
  if (flight.decoding) return departures_.note_back(flight.route, flight.streams.size());
  pieces_.note_back(flight.rows);
}

}  // namespace moehub
