#include "engine/hub/recovery.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "engine/tuning/routes.h"
#include "engine/tuning/waits.h"
#include "plan/cost_model.h"

namespace moehub {
namespace {

using Phase = HubStream::Phase;
using Standing = RouteTable::Standing;

// For a silent runner that may save computing so many rows again.
Micros patience_to_save(uint32_t rows, const Tuning& tuning) {
  if (rows <= kLongReplay) return waits::kToSaveAShortReplay;
  return tuning.heavy ? kNever : waits::kToSaveALongReplay;
}

bool is_replaying(const HubStream& stream) {
  return !stream.decoding && (stream.made() > 0 || stream.setbacks > 0);
}

bool has_same_primaries(const Route& route, const Route& other) {
  return std::ranges::equal(route, other, {}, &Hop::primary, &Hop::primary);
}

}  // namespace

Recovery::Recovery(const EngineContext& context, const HubStreams& streams, RouteTable& routes,
                   RunnerWatch& watch, SharedPrompts& prompts, HubReport& report, Callbacks callbacks)
    : context_(context),
      streams_(streams),
      routes_(routes),
      watch_(watch),
      prompts_(prompts),
      report_(report),
      callbacks_(std::move(callbacks)),
      random_(context.seed) {}

bool Recovery::may_keep_its_route(const HubStream& stream, Micros now) const {
  const bool is_revised = stream.decoding && stream.routes_version == routes_.version();
  return is_revised ? now < stream.search.move_at
                    : !routes_.runners().empty() && stream.route == routes_.wanted(stream.track);
}

// Mirrors can be changed at any step. A new primary lacks the latest rows, so the runners must be asked.
bool Recovery::revise_route(HubStream& stream, Micros now) {
  bool must_ask = routes_.runners().empty();
  if (stream.routes_version != routes_.version()) stream.search.move_retry = 0;
  Route route = stream.route;
  for (PartId span = 0; span < route.size() && !must_ask; ++span) {
    const Hop& wanted = routes_.wanted(stream.track)[span];
    const Address primary = route[span].primary;
    // A prompt stays while it can: it has many steps on their way, and is soon over.
    must_ask = routes_.is_gone(primary, span) ||
               (primary != wanted.primary && (stream.decoding || !routes_.is_fit(primary, span)));
    if (stream.routes_version != routes_.version()) route[span] = hop_run_by(primary, wanted);
  }
  if (must_ask) {
    MOEHUB_PROBE("engine.stream_moved");
    locate(stream, now);
  } else {
    set_route(stream, std::move(route), now);
  }
  return !must_ask;
}

void Recovery::set_route(HubStream& stream, Route route, Micros now) {
  for (const Address runner : room_holders(stream)) {
    if (is_on(route, runner)) continue;
    if ((stream.confirmed > 0 || stream.made() > 0) && routes_.standing(runner) == Standing::kUnlinked) {
      stream.search.absent.insert(runner);
    } else {
      context_.transport.send(runner, Release{stream.name(), stream.stamp});
    }
  }
  stream.route = std::move(route);
  stream.routes_version = routes_.version();
  HubStream::Search& search = stream.search;
  const bool is_home = stream.route.empty() || has_same_primaries(stream.route, routes_.wanted(stream.track));
  search.move_retry =
      is_home ? 0 : std::clamp(2 * search.move_retry, waits::kFirstMoveRetry, waits::kLongestMoveRetry);
  search.move_at = is_home ? kNever : now + search.move_retry;
}

// Any runner may be keeping room for a stream that has waited, whether or not it has answered yet.
std::set<Address> Recovery::room_holders(const HubStream& stream) const {
  std::set<Address> holders = runners_of(stream.route);
  for (const RunnerOffer& it : stream.search.offers) {
    if (it.offer.length > 0) holders.insert(it.runner);
  }
  holders.insert(stream.search.reserved_at.begin(), stream.search.reserved_at.end());
  if (stream.search.has_waited) holders.insert(routes_.runners().begin(), routes_.runners().end());
  return holders;
}

void Recovery::release(HubStream& stream) {
  if (stream.permitted_until) stream.outdate_steps();
  const Release release{stream.name(), stream.stamp};
  stream.search.absent.merge(room_holders(stream));
  for (const Address runner : stream.search.absent) context_.transport.send(runner, release);
}

void Recovery::locate(HubStream& stream, Micros now) {
  // The route stays until there is a new one, so that its runners can be told to let go.
  stream.phase = Phase::kLocating;
  stream.search.since = now;
  stream.search.rows_offered_before = 0;
  ask_everyone(stream, now);
}

void Recovery::ask_everyone(HubStream& stream, Micros now) {
  stream.outdate_steps();
  stream.search.offers.clear();
  stream.search.unanswered = routes_.runners();
  if (stream.search.unanswered.empty()) return wait(stream, now);
  stream.block_names.extend(stream.tokens);
  if ((!stream.decoding || stream.search.has_waited) && stream.wanted_row() + 1 >= stream.prompt_length)
    prompts_.begin({stream.id, stream.precedence.flex || !stream.has_reader, stream.block_names.all(),
                    stream.precedence.priority, stream.owner});
  ask_unanswered(stream, now);
}

void Recovery::ask_unanswered(HubStream& stream, Micros now) {
  const Locate question{stream.name(),
                        stream.stamp,
                        stream.capacity(),
                        stream.block_names.all(),
                        stream.search.has_waited,
                        stream.precedence.flex};
  for (const Address runner : stream.search.unanswered) context_.transport.send(runner, question);
  set_due(stream, now + std::max(waits::kLocateRepeat, now - stream.search.since));
}

void Recovery::on_located(Address from, const Located& located, Micros now) {
  if (routes_.standing(from) == Standing::kUnlinked) routes_.set_standing(from, Standing::kSound);
  routes_.set_pace(from, located.pace);
  HubStream* stream = streams_.find(located.name.stream);
  if (!stream || located.name != stream->name() || stream->phase != Phase::kLocating ||
      located.stamp != stream->stamp || std::erase(stream->search.unanswered, from) == 0) {
    return;
  }
  if (from != context_.transport.self()) watch_.note_round_trip(now - stream->search.since);
  if (located.newest_driver > stream->stamp.driver)
    return callbacks_.on_superseded(*stream, located.newest_driver);
  // In step, a runner takes several rounds even for a short prompt.
  const size_t long_prompt = context_.layout.in_step ? kMostRepeatedRows : 2 * kLongContext;
  const bool is_occupied =
      located.has_long_prompt && !stream->search.may_have_rows && stream->tokens.size() > long_prompt;
  for (const SpanOffer& offer : located.offers) {
    if (context_.layout.is_span(offer.span))
      stream->search.offers.push_back({.runner = from, .offer = offer, .is_occupied = is_occupied});
  }
  if (!awaits_answers(*stream, 0, now)) decide(*stream, now);
}

// It is long enough to be worth the quickest holders, rather than those of its track.
bool Recovery::is_lone_prompt(const HubStream& stream) const {
  return context_.tuning.is_paced && streams_.size() == 1 && !stream.search.may_have_rows &&
         stream.wanted_row() > context_.tuning.pass_prompt_rows;
}

// At first for every sound runner, then only for those that it wants. A stream that might do better
// gives `wait_for_any`, and waits for all the sound ones and that long for the others.
bool Recovery::awaits_answers(const HubStream& stream, Micros wait_for_any, Micros now) const {
  const Micros waited = now - stream.search.since;
  if (routes_.runners().empty() || waited >= waits::kLocateLimit + routes_.reach_us()) return false;
  const Micros wait_for_all = is_lone_prompt(stream) ? waits::kPacesHeard : waits::kLocateRepeat;
  return std::ranges::any_of(stream.search.unanswered, [&](Address runner) {
    const bool is_sound = routes_.standing(runner) == Standing::kSound;
    if (wait_for_any > 0) return routes_.is_in_roster(runner) && (is_sound || waited < wait_for_any);
    return is_sound && (waited < wait_for_all || is_on(routes_.wanted(stream.track), runner) ||
                        stream.search.reserved_at.contains(runner));
  });
}

// A laggard's rows are done without if computing them again is quicker than one step there.
std::optional<StartPoint> Recovery::best_start(const HubStream& stream, uint32_t limit) const {
  const Route wanted = is_lone_prompt(stream) ? routes_.quickest(stream.track) : routes_.wanted(stream.track);
  const uint32_t worth_a_move = context_.layout.in_step ? kRowsWorthAMoveInStep : kRowsWorthAMove;
  std::optional<StartPoint> start = find_start_point(stream.search.offers, wanted, limit, worth_a_move);
  const uint64_t lost_steps = start ? routes_.steps_lost_at_laggards(start->route) : 0;
  if (lost_steps == 0) return start;
  std::vector<RunnerOffer> of_the_fit = stream.search.offers;
  std::erase_if(of_the_fit, [](const RunnerOffer& it) { return it.is_last_resort; });
  std::optional<StartPoint> other = find_start_point(of_the_fit, wanted, limit, worth_a_move);
  const uint64_t rows = lost_steps * context_.tuning.pass_prompt_rows;
  return other && other->position + rows >= start->position ? other : start;
}

// Leaves the stream locating if it is worth waiting.
void Recovery::decide(HubStream& stream, Micros now) {
  if (routes_.runners().empty()) return wait(stream, now);
  HubStream::Search& search = stream.search;
  std::erase_if(search.offers,
                [&](const RunnerOffer& it) { return routes_.is_gone(it.runner, it.offer.span); });
  uint64_t rows_offered = 1;
  bool is_busy = false;
  for (RunnerOffer& it : search.offers) {
    it.is_last_resort = !routes_.is_fit(it.runner, it.offer.span);
    it.is_dead_end = routes_.is_dead_end(it.runner, it.offer.span);
    rows_offered += it.offer.length;
    is_busy |= it.offer.is_busy && routes_.standing(it.runner) == Standing::kSound;
  }
  const bool afresh = stream.losses >= kLossesBeforeStartingAfresh;
  const uint32_t latest = stream.wanted_row();
  const uint32_t piece = context_.tuning.pass_prompt_rows;
  const uint32_t limit = afresh ? 0 : std::min(latest, search.may_have_rows ? latest : search.longest_prefix);
  std::optional<StartPoint> start = best_start(stream, limit);
  const bool is_far_back = !start || latest - start->position > piece;
  const bool lacks_its_prefix =
      !search.may_have_rows && start && start->position < limit && limit == search.longest_prefix;
  const Micros worth_of_rows = start ? patience_to_save(latest - start->position, context_.tuning) : kNever;
  if (awaits_answers(stream, !start || (is_far_back && search.may_have_rows) ? worth_of_rows : 0, now))
    return;
  if (!start) return wait(stream, now);
  if (follows_another(stream, start->position, limit, now)) return;
  if (lacks_its_prefix && now - search.since < waits::kForPromisedPrefix &&
      awaits_answers(stream, waits::kForPromisedPrefix, now))
    return;

  if (search.may_have_rows && latest - start->position > kLongReplay &&
      now < returned_at_ + waits::kNextReturn) {
    search.unanswered.clear();
    return set_due(stream, returned_at_ + waits::kNextReturn);
  }
  // Pieces that are still on their way will bring the later spans up to the earlier ones.
  const bool had_pieces = !stream.decoding && stream.sent > stream.confirmed;
  if (had_pieces && !afresh && start->position + piece < stream.confirmed &&
      (std::exchange(search.rows_offered_before, rows_offered) != rows_offered || is_busy) &&
      now - search.since < waits::kLocateLimit) {
    MOEHUB_PROBE("engine.waited_for_pieces");
    search.unanswered.clear();
    return set_due(stream, now + waits::kLocateRepeat);
  }
  if (!search.may_have_rows) report_.reused_prompt_tokens += start->position;
  if (stream.made() > 0 && is_far_back && (stream.decoding || stream.route.empty())) {
    MOEHUB_PROBE("engine.replay");
    ++report_.replays;
  }
  if (afresh) {
    MOEHUB_PROBE("engine.started_afresh");
    stream.losses = 0;
  }
  run_from(stream, std::move(*start), now);
}

// True if it is to wait for blocks that another stream is computing, or to ask again for those just done.
bool Recovery::follows_another(HubStream& stream, uint32_t start, uint32_t limit, Micros now) {
  const SharedPrompts::Forecast forecast = prompts_.forecast(stream.id, now);
  const uint32_t most = limit / kBlockRows * kBlockRows;
  if (std::min(forecast.coming, most) > start) {
    MOEHUB_PROBE("engine.followed_a_prompt");
    stream.phase = Phase::kFollowing;
    leave_room_line(stream, now);
    set_due(stream, now + waits::kCacheRenewal);
    return true;
  }
  if (std::min(forecast.promised, most) <= start || now - stream.search.since >= waits::kLocateLimit)
    return false;
  ask_everyone(stream, now);
  return true;
}

void Recovery::on_forecast(const StreamId& id, Micros now) {
  HubStream* stream = streams_.find(id);
  if (!stream || stream->phase != Phase::kFollowing) return;
  const SharedPrompts::Forecast forecast = prompts_.forecast(id, now);
  if (forecast.coming == 0) return locate(*stream, now);
  if (forecast.line_moves) keep_alive(*stream, now);
}

bool Recovery::waits_only_for_room(const HubStream& stream) const {
  std::set<PartId> spans;
  for (const RunnerOffer& it : stream.search.offers) {
    if (it.offer.room != RoomOffer::kNever && !it.is_dead_end) spans.insert(it.offer.span);
  }
  return !routes_.runners().empty() && spans.size() == context_.layout.spans.size();
}

void Recovery::keep_alive(HubStream& stream, Micros now) {
  if (now < stream.search.next_keep_alive) return;
  stream.search.next_keep_alive = now + waits::keep_alive_period(context_.settings.stall_timeout);
  context_.transport.send(context_.control_lane(),
                          StreamsInLine{{stream.id}, stream.phase == Phase::kWaiting});
}

void Recovery::run_from(HubStream& stream, StartPoint start, Micros now) {
  MOEHUB_CHECK(start.route.size() == context_.layout.spans.size() && start.position <= stream.wanted_row());
  MOEHUB_CHECK(stream.confirmed <= stream.sent);
  stream.search.missed.merge(runners_of(stream.route));
  std::erase_if(stream.search.missed,
                [this](Address it) { return routes_.standing(it) < Standing::kSilent; });
  set_route(stream, std::move(start.route), now);
  set_due(stream, kNever);
  leave_room_line(stream, now);
  stream.search.offers = std::vector<RunnerOffer>();
  stream.search.reserved_at.clear();
  stream.search.may_have_rows = true;
  stream.search.has_waited = false;
  stream.phase = Phase::kRunning;
  stream.awaits_saving = false;
  stream.attempt = ++last_attempt_;
  stream.setbacks += start.position + context_.tuning.pass_prompt_rows < stream.confirmed;
  // The runners have finished pieces whose answers were lost, or are no longer awaited.
  if (stream.made() == 0)
    report_.prompt_tokens += std::clamp(start.position, stream.confirmed, stream.sent) - stream.confirmed;
  stream.start = stream.confirmed = stream.sent = start.position;
  stream.decoding = stream.made() > 0 && stream.tokens.size() - start.position <= kMostRepeatedRows &&
                    !start.takes_kept_blocks && !stream.is_scoring();
  if (start.position > 0) prompts_.note_progress(stream.id, start.position, now);
  if (stream.decoding) prompts_.end(stream.id);
  callbacks_.on_ready(stream);
}

void Recovery::wait(HubStream& stream, Micros now) {
  MOEHUB_PROBE("engine.stream_waiting");
  HubStream::Search& search = stream.search;
  stream.phase = Phase::kWaiting;
  prompts_.end(stream.id);
  if (waits_only_for_room(stream)) {
    keep_alive(stream, now);
    stream.setbacks = 0;
    room_line_.insert(turn_of(stream));
    room_lacked_at_ = now;
  } else {
    leave_room_line(stream, now);
  }
  if (stream.confirmed == 0 && !stream.route.empty()) {
    // All or nothing: streams that each held part of their room could wait for each other for ever.
    search.has_waited = false;
    set_route(stream, {}, now);
    search.collisions = std::min(search.collisions + 1, kMostBackOffs);
  }
  search.has_waited = true;
  set_due(stream, now + waits::until_room_retry(random_(), search.collisions));
}

const Recovery::RoomTurn* Recovery::last_to_ask() const {
  return room_line_.size() < kMostAskingForRoom ? nullptr
                                                : &*std::next(room_line_.begin(), kMostAskingForRoom - 1);
}

void Recovery::ask_for_room_in_turn(HubStream& stream, Micros now) {
  const RoomTurn* last = last_to_ask();
  if (!last || turn_of(stream) <= *last || !room_line_.contains(turn_of(stream))) return locate(stream, now);
  if (now - room_lacked_at_ < waits::kRoomPlaceLife) keep_alive(stream, now);
  set_due(stream, now + waits::keep_alive_period(context_.settings.stall_timeout));
}

void Recovery::leave_room_line(const HubStream& stream, Micros now) {
  if (room_line_.erase(turn_of(stream)) == 0) return;
  const RoomTurn* last = last_to_ask();
  HubStream* next = last && *last > turn_of(stream) ? streams_.find(std::get<StreamId>(*last)) : nullptr;
  if (next && next->phase == Phase::kWaiting) set_due(*next, now);
}

void Recovery::set_due(HubStream& stream, Micros due) {
  due_.erase({stream.search.due, stream.id});
  stream.search.due = due == kNever ? kNever : waits::on_a_tick(due);
  if (due != kNever) due_.emplace(stream.search.due, stream.id);
}

// The newcomer may have what a stream is waiting for, or is computing again.
void Recovery::note_return(Micros now) {
  returned_at_ = now;
  streams_.for_each([&](HubStream& stream) {
    const bool has_far_to_go = is_replaying(stream) && stream.tokens.size() - stream.sent > kLongReplay;
    if (stream.phase == Phase::kRunning ? has_far_to_go : stream.search.may_have_rows) locate(stream, now);
  });
}

// Even a short replay takes long, if it waits among many at the one runner that was left.
void Recovery::return_to_missed_runners(Micros now) {
  const auto is_back = [this](Address runner) { return routes_.standing(runner) == Standing::kSound; };
  streams_.for_each([&](HubStream& stream) {
    if (stream.phase != Phase::kRunning || !is_replaying(stream) ||
        stream.tokens.size() <= stream.confirmed + kMostRepeatedRows ||
        std::ranges::none_of(stream.search.missed, is_back))
      return;
    MOEHUB_PROBE("engine.replay_broken_off");
    locate(stream, now);
  });
}

void Recovery::poll(Micros now) {
  if (const size_t count = routes_.runners().size(); std::exchange(runner_count_, count) < count)
    note_return(now);
  if (routes_.has_changed_since(routes_version_)) {
    return_to_missed_runners(now);
    // A runner that has fallen silent is no longer waited for.
    for (const auto& [due, id] : std::vector(due_.begin(), due_.end())) {
      HubStream* stream = streams_.find(id);
      if (stream && stream->phase == Phase::kLocating && !stream->search.unanswered.empty() &&
          !awaits_answers(*stream, 0, now)) {
        decide(*stream, now);
      }
    }
  }
  while (!due_.empty() && due_.begin()->first <= now) {
    const auto [due, id] = due_.extract(due_.begin()).value();
    HubStream* stream = streams_.find(id);
    if (!stream || stream->search.due != due) continue;
    if (stream->phase == Phase::kWaiting) {
      ask_for_room_in_turn(*stream, now);
    } else if (stream->phase == Phase::kFollowing) {
      for (const Address runner : room_holders(*stream))
        context_.transport.send(runner, RenewCaches{{stream->name()}});
      set_due(*stream, now + waits::kCacheRenewal);
      on_forecast(id, now);
    } else if (stream->search.unanswered.empty()) {
      ask_everyone(*stream, now);
    } else {
      if (!awaits_answers(*stream, 0, now)) decide(*stream, now);
      if (stream->search.due != due) continue;
      for (const Address runner : stream->search.unanswered) watch_.doubt(runner, waits::kLocateRepeat, now);
      ask_unanswered(*stream, now);
    }
  }
}

}  // namespace moehub
