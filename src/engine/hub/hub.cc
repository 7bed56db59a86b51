// A hub's steady path: steps out, hidden states back, tokens drawn. Whatever goes wrong is left to Recovery.

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "engine/actors.h"
#include "engine/audit/stream_checks.h"
#include "engine/guess/acceptance.h"
#include "engine/hub/permits.h"
#include "engine/hub/recovery.h"
#include "engine/hub/room_finder.h"
#include "engine/hub/row_survey.h"
#include "engine/hub/step_sender.h"
#include "engine/hub/token_maker.h"
#include "engine/hub/trial_steps.h"
#include "engine/tuning/waits.h"
#include "protocol/convictions.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

using Phase = HubStream::Phase;

constexpr Micros kReportPeriod = 125 * kMillisecond;
// A stream that has lost its rows more often than this since its last token is not getting anywhere.
constexpr uint32_t kMostExcusedSetbacks = 3;

class Hub final : public Actor {
 public:
  Hub(const EngineContext& context, const HeadWeights& head, const Tokenizer* tokenizer)
      : context_(context),
        tokenizer_(tokenizer),
        control_(Address::of(context.transport.self().node())),
        row_bytes_(hidden_bytes(context.config)),
        routes_(context),
        watch_(context, routes_),
        trials_(context, head, routes_),
        flights_(context, routes_, watch_, std::bind_front(&Hub::on_given_up, this)),
        sender_(context, head, streams_, routes_, flights_, report_,
                {std::bind_front(&Recovery::keep_to_track, &recovery_), std::bind_front(&Hub::permit, this)}),
        permits_(context),
        tokens_(context, head, streams_, routes_, report_,
                {std::bind_front(&Hub::on_token, this), std::bind_front(&Recovery::locate, &recovery_),
                 std::bind_front(&Permits::send_mask, &permits_),
                 std::bind_front(&StreamChecks::judge, &checks_)}),
        prompts_(context, routes_),
        room_finder_(context, routes_, watch_, prompts_),
        survey_(context, routes_, watch_),
        recovery_(context, streams_, routes_, watch_, prompts_, report_,
                  {std::bind_front(&Hub::on_ready, this), std::bind_front(&Hub::give_way, this)}) {
    // Now, so that no stream waits for it later.
    if (tokenizer != nullptr) tokenizer->index();
  }

  void on_message(const Envelope& envelope) override {
    envelope.handle<Confession>([&](const Confession& confession) { is_guilty_ |= confession.rival == 0; });
    if (is_guilty_) return;
    const Address from = envelope.from;
    now_ = context_.clock.now();
    if (trials_.take(envelope, now_)) return;
    if (envelope.read(done_)) return on_batch_done();
    if (tokens_.take(envelope)) return;
    survey_.on_message(envelope, era_.number, now_);
    envelope.handle<Convictions>(
        [&](const Convictions& convictions) { enter(CacheEra::after(convictions.all)); });
    envelope.handle<TokensChecked>([&](const TokensChecked& told) { checks_.on_checked(told, now_); });
    envelope.handle<Allowance>([&](const Allowance& allowance) { sender_.allow(allowance, now_); });
    envelope.handle<TokensSaved>([&](const TokensSaved& saved) { on_saved(saved); });
    envelope.handle<FindRoom>([&](const FindRoom& request) {
      if (streams_.find(request.id)) return context_.transport.send(control_, RoomFound{request.id});
      room_finder_.find(request, era_.number, now_);
    });
    envelope.handle<Reserved>([&](const Reserved& answer) { room_finder_.on_reserved(from, answer, now_); });
    envelope.handle<PrefixesHeld>([&](const PrefixesHeld& held) { room_finder_.on_held(from, held, now_); });
    envelope.handle<GiveUpRoom>([&](const GiveUpRoom& order) { room_finder_.give_up(order.id); });
    envelope.handle<StartStream>([&](StartStream& message) { start(message); });
    envelope.handle<StopStream>([&](const StopStream& stop) {
      checks_.close(stop.id);
      if (HubStream* stream = streams_.find(stop.id)) drop(*stream);
    });
    envelope.handle<Located>([&](const Located& located) { recovery_.on_located(from, located, now_); });
    envelope.handle<BlocksComing>([&](const BlocksComing& answer) {
      prompts_.on_answer(from, answer, now_);
      recovery_.on_forecast(answer.id, now_);
    });
    envelope.handle<RunnerState>([&](const RunnerState& state) {
      flights_.note_seen(state.serials, now_);
      if (state.pieces_move && !state.serials.empty()) piece_done_at_ = now_;
      routes_.set_pace(from, state.pace);
      watch_.on_state(from, state, now_);
    });
    envelope.handle<Roster>([&](const Roster& roster) {
      routes_.on_roster(roster);
      sender_.on_roster(roster);
    });
    envelope.handle<PassOn>([&](const PassOn& letter) {
      if (routes_.is_holder(letter.to.node()))
        context_.transport.send(letter.to, PassedOn{from, letter.kind, letter.body});
    });
    // In the per-layer layout, batches are meant for this lane's runner.
    if (context_.layout.kind != LayoutKind::kPerLayer && envelope.read(batch_) &&
        batch_.span < batch_.route.size())
      context_.transport.send(batch_.route[batch_.span].primary, batch_);
  }

  void on_link_down(Address peer) override { watch_.on_link_down(peer, context_.clock.now()); }

  Micros poll() override {
    if (is_guilty_) return kNever;
    const Micros next_draw = tokens_.poll();
    now_ = context_.clock.now();
    while (std::optional<StreamChecks::Computation> again = checks_.take_due(now_))
      compute(again->order, again->stamp, again->era, again->from);
    watch_.poll(flights_.usual_silence_us(), now_);
    trials_.poll(now_);
    flights_.poll(now_);
    routes_.even_out(streams_, flights_.step_us(), now_);
    recovery_.poll(now_);
    room_finder_.poll(now_);
    const Micros next_survey = survey_.poll(now_);
    const Micros departure = send_steps();
    permits_.poll();
    // Each of these may have been given something to wait for by a later one.
    const Micros next =
        std::min({departure, next_survey, flights_.next_look(), recovery_.next_due(), watch_.next_look()});
    return std::min({next, next_draw, tokens_.masks().next_due(), room_finder_.next_due(),
                     prompts_.poll(now_), checks_.poll(now_), renew_waiting_streams(), report()});
  }

 private:
  void start(StartStream& start) {
    // The new start finds the earlier one's caches again.
    if (HubStream* earlier = streams_.find(start.id)) forget(*earlier);
    checks_.close(start.id);
    compute(start, {start.driver}, era_.number,
            doubts(start.created_wall) ? std::optional(checks_.open(start)) : std::nullopt);
  }

  bool doubts(Micros created_wall) const {
    return era_.number != 0 && created_wall - context_.settings.max_clock_skew <= era_.began_wall;
  }

  void compute(StartStream& start, Stamp stamp, uint64_t era, std::optional<uint32_t> doubts_from) {
    Generation& generation = start.generation;
    const CacheName name = CacheName::of(start.id, generation);
    const RoomGrowth growth(generation, context_.config);
    AnswerText answer(tokenizer_, context_.config, generation);
    const AnswerLayout layout(generation);
    std::optional<RoomFinder::Found> room = room_finder_.take(start.id);
    HubStream& stream = streams_.add(
        {.id = start.id,
         .generation_hash = name.generation_hash ^ era,
         .stamp = stamp,
         .has_reader = start.has_reader,
         .owner = start.owner,
         .precedence = start.precedence,
         .track = room ? room->track : routes_.join(),
         .progress_at = now_,
         .sampling = generation.sampling,
         .tokens = std::move(generation.prompt),
         .answer = std::move(answer),
         .layout = layout,
         .created_wall = start.created_wall,
         .block_names = {context_.model_fingerprint, {start.owner, start.team, start.cache_salt}, era},
         .search = {.may_have_rows = !start.fresh,
                    .longest_prefix = start.cached_tokens.value_or(UINT32_MAX)}});
    if (room) stream.search.reserved_at = std::move(room->runners);
    stream.prompt_length = stream.tokens.size();
    stream.room = growth;
    stream.words = stream.saved_words = start.tokens.size();
    stream.matcher = Matcher::of(generation, tokenizer_);
    if (generation.extras) {
      generation.extras->grammar = Bytes();
      stream.extras = std::make_unique<Extras>(std::move(*generation.extras));
    }
    stream.trusts_saved = !doubts_from && stream.words > 0;
    if (doubts_from && *doubts_from * layout.entry_words() < stream.words) {
      stream.words = *doubts_from * layout.entry_words();
      stream.doubted = start.tokens;
    }
    std::span<const uint32_t> replayed = start.tokens;
    // A check is one replay, unless each token's mask must be found first.
    if (stream.matcher) replayed = replayed.first(stream.words);
    for (const Token token : layout.answer_in(replayed)) {
      stream.answer.push_for_finish(token);
      if (stream.matcher) stream.matcher->push(token);
      stream.tokens.push_back(token);
    }
    recovery_.locate(stream, now_);
  }

  // Any row that the group has may be wrong. Each stream's driver starts it again, with rows of the new era.
  // If only its beginning has moved, some coordinator heard of it late, and may have made tokens until then.
  void enter(CacheEra era) {
    const bool is_new = std::exchange(era_, era).number != era.number;
    if (is_new) checks_.begin_era(era.number);
    std::vector<HubStream*> suspect;
    streams_.for_each([&](HubStream& stream) {
      if (is_new || (stream.trusts_saved && doubts(stream.created_wall))) suspect.push_back(&stream);
    });
    for (HubStream* stream : suspect) {
      spdlog::warn("checking stream {}, which a machine may have miscomputed", stream->id.to_string());
      context_.transport.send(control_, Superseded{stream->id, stream->stamp.driver});
      drop(*stream);
    }
  }

  void drop(HubStream& stream) {
    recovery_.release(stream);
    forget(stream);
  }

  // The new driver may be about to use any of the copies, so none is released.
  void give_way(HubStream& stream, uint64_t driver) {
    MOEHUB_PROBE("engine.superseded");
    context_.transport.send(control_, Superseded{stream.id, driver});
    forget(stream);
  }

  void forget(HubStream& stream) {
    routes_.leave(stream.track);
    recovery_.leave_room_line(stream, now_);
    prompts_.end(stream.id);
    checks_.close_unless_resting(stream.id);
    streams_.erase(stream.id);
    report_is_owed_ = true;
  }

  void on_ready(HubStream& stream) {
    if (stream.decoding) return queue_decoding(stream);
    sender_.add_pieces(stream);
  }

  void queue_decoding(HubStream& stream) {
    stream.awaits_saving = stream.made() >= stream.saved() + kRunAhead;
    if (!stream.awaits_saving && recovery_.keep_to_track(stream, now_)) sender_.add_decoding(stream);
  }

  void on_saved(const TokensSaved& saved) {
    for (const auto& [id, count] : saved.streams) {
      HubStream* stream = streams_.find(id);
      if (!stream) continue;
      stream->saved_words = std::max(stream->saved_words, count);
      if (stream->awaits_saving && stream->phase == Phase::kRunning) queue_decoding(*stream);
    }
  }

  Micros send_steps() {
    if (std::exchange(routes_version_, routes_.version()) != routes_.version()) {
      for (const Ticket& ticket : sender_.take_decoding()) {
        if (HubStream* stream = streams_.find(ticket)) queue_decoding(*stream);
      }
    }
    return sender_.poll(now_);
  }

  void on_given_up(const Flight& flight, bool is_lost) {
    sender_.note_back(flight, now_);
    if (is_lost) {
      MOEHUB_PROBE("engine.batch_lost");
      sender_.suspect(flight.route, now_);
    }
    for (const Ticket& ticket : flight.streams) {
      HubStream* stream = streams_.find(ticket);
      if (!stream) continue;
      stream->losses += is_lost;
      recovery_.locate(*stream, now_);
    }
  }

  void on_batch_done() {
    const bool has_all_rows =
        done_.steps.size() == 1 && done_.hidden.size() == done_.steps[0].count * row_bytes_;
    const size_t step_bytes = has_all_rows ? done_.hidden.size() : row_bytes_;
    if (done_.hidden.size() != done_.steps.size() * step_bytes) return;
    if (!are_well_formed(done_.guesses, done_.steps.size(), row_bytes_)) return;
    std::optional<Flight> flight = flights_.land(done_, now_);
    if (!flight) return;
    sender_.note_landed(*flight, done_.guesses, now_);
    if (flight->decoding && done_.times.size() == flight->route.size()) {
      report_.timed_steps += done_.steps.size();
      report_.step_us += (now_ - flight->sent_at) * done_.steps.size();
    }
    done_.drawn.resize(done_.steps.size());
    done_.guesses.resize(done_.steps.size());
    Flight lap{.decoding = true, .lap_serial = done_.serial + 1};
    size_t index = 0;
    for (const Ticket& ticket : flight->streams) {
      const bool was_run = index < done_.steps.size() && done_.steps[index].id == ticket.id;
      if (was_run && done_.drawn[index].goes_on) lap.streams.push_back(ticket);
      if (HubStream* stream = streams_.find(ticket); stream && was_run) {
        on_step_done(*stream, done_.steps[index], done_.hidden.subspan(index * step_bytes, step_bytes),
                     done_.drawn[index], done_.guesses[index]);
      } else if (stream) {
        recovery_.locate(*stream, now_);
      }
      index += was_run;
    }
    if (lap.streams.empty()) return;
    lap.route = std::move(flight->route);
    sender_.add_lap(std::move(lap), now_);
  }

  // `rows` are the step's last.
  void on_step_done(HubStream& stream, const Step& step, ByteView rows, const DrawnToken& drawn,
                    Guess& guess) {
    const uint32_t end = step.position + step.count;
    if (end <= stream.confirmed || end > stream.sent) return;
    // The piece before it may have been lost or overtaken.
    if (stream.is_scoring() && !tokens_.score_prompt(stream, rows, end))
      return recovery_.locate(stream, now_);
    if (stream.made() == 0) report_.prompt_tokens += end - stream.confirmed;
    if (!stream.decoding) {
      piece_done_at_ = now_;
      prompts_.note_progress(stream.id, end, now_);
    }
    stream.losses = 0;
    stream.confirmed = end;
    stream.progress_at = now_;
    if (end < stream.tokens.size()) return context_.transport.send(control_, RowsComputed{stream.id, end});
    report_.guessed_tokens += guess.tokens.size();
    stream.borne_out = 0;
    if (drawn.goes_on && !drawn.entry.empty()) sender_.note_gone_on(stream, now_);
    if (!drawn.entry.empty()) return tokens_.accept(stream, rows.last(row_bytes_), drawn.entry, guess, now_);
    // The runner will lack this token.
    stream.permitted_until.reset();
    tokens_.add(stream, rows.last(row_bytes_), std::move(guess));
  }

  void on_token(HubStream& stream, Finish finish, Micros now) {
    now_ = now;
    if (finish != Finish::kNone) return drop(stream);
    // It may have stayed on another route for its prompt's sake.
    if (!std::exchange(stream.decoding, true)) stream.routes_version = 0;
    stream.setbacks = 0;
    stream.progress_at = now_;
    stream.sent == stream.tokens.size() ? permit(stream) : queue_decoding(stream);
  }

  // A stream that should move or wait comes back with its next token.
  void permit(HubStream& stream) {
    const bool may_go_on = sender_.lets_run_free(stream) && recovery_.may_keep_its_route(stream, now_);
    // Only the hub guesses for a stream with a grammar, since only it can draw from such rows.
    const bool needs_hub = stream.matcher && !sender_.guess_for(stream).empty();
    permits_.update(stream, may_go_on && !needs_hub, sender_.prices_for(stream));
    if (stream.matcher) tokens_.find_mask_early(stream);
  }

  // The prompts ahead of it are getting done.
  bool is_in_a_moving_line(const HubStream& stream) const {
    const Micros moved_at = std::max(piece_done_at_, stream.is_scoring() ? tokens_.scored_at() : 0);
    return !stream.decoding && stream.setbacks <= kMostExcusedSetbacks &&
           now_ - moved_at < waits::kCacheRenewal;
  }

  // Keeps their caches from being freed. To wait for the budget, a mask or a line that moves is no stall, so
  // their readers and their followers hear of that.
  Micros renew_waiting_streams() {
    if (streams_.size() == 0) return kNever;
    if (now_ < renew_at_) return renew_at_;
    const Micros period = waits::keep_alive_period(context_.settings.stall_timeout);
    std::vector<StreamId> held = sender_.held_streams();
    const size_t held_by_budget = held.size();
    tokens_.masks().add_waiting(held);
    std::ranges::sort(held);
    std::map<Address, RenewCaches> renewals;
    StreamsInLine in_line{.hub_works = held.size() > held_by_budget};
    streams_.for_each([&](const HubStream& stream) {
      if (now_ - stream.progress_at < period || stream.phase != Phase::kRunning || stream.awaits_saving)
        return;
      for (const Address runner : runners_of(stream.route)) renewals[runner].names.push_back(stream.name());
      if (!is_in_a_moving_line(stream) && !std::ranges::binary_search(held, stream.id)) return;
      in_line.hub_works |= is_in_a_moving_line(stream);
      in_line.ids.push_back(stream.id);
      prompts_.note_in_line(stream.id, now_);
    });
    for (const auto& [runner, renewal] : renewals) context_.transport.send(runner, renewal);
    if (!in_line.ids.empty()) context_.transport.send(control_, in_line);
    return renew_at_ = now_ + period;
  }

  Micros report() {
    if (streams_.size() == 0 && room_finder_.empty() && !report_is_owed_) return kNever;
    if (now_ < report_at_) return report_at_;
    report_.running_streams = 0;
    report_.waiting_streams = room_finder_.waiting();
    streams_.for_each([this](const HubStream& stream) {
      ++(stream.search.has_waited ? report_.waiting_streams : report_.running_streams);
    });
    report_.runners = routes_.times();
    context_.transport.send(control_, report_);
    report_is_owed_ = report_.waiting_streams > 0;
    return report_at_ = now_ + kReportPeriod;
  }

  EngineContext context_;
  const Tokenizer* tokenizer_;
  Address control_;
  size_t row_bytes_;
  Micros now_ = 0;  // of the present message or poll

  HubStreams streams_;
  HubReport report_;
  RouteTable routes_;
  RunnerWatch watch_;
  TrialSteps trials_;
  Flights flights_;
  StepSender sender_;
  Permits permits_;
  TokenMaker tokens_;
  SharedPrompts prompts_;
  RoomFinder room_finder_;
  RowSurvey survey_;
  Recovery recovery_;
  CacheEra era_;
  StreamChecks checks_{context_, streams_};
  uint32_t routes_version_ = 0;
  Micros piece_done_at_ = 0;
  Micros renew_at_ = 0;
  Micros report_at_ = 0;
  bool report_is_owed_ = false;
  bool is_guilty_ = false;  // its machine has miscomputed, so it must make and vouch for no further token

  StepBatch batch_;
  BatchDone done_;
};

}  // namespace

std::unique_ptr<Actor> make_hub(const EngineContext& context, const HeadWeights& head,
                                const Tokenizer* tokenizer) {
  return std::make_unique<Hub>(context, head, tokenizer);
}

}  // namespace moehub
