#include "engine/hub.h"

#include <algorithm>

#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kReportPeriod = 250 * kMillisecond;
// Deadlines are found by a scan of all streams. One scan for each would cost the square of the waiting
// streams.
constexpr Micros kDeadlineTick = 2 * kMillisecond;
// In units of Tuning::patience_us. Twice this is still less than a runner lets a cache lie idle.
constexpr int kLongestWaitToRenew = 10;

std::vector<Address> runners_of(const Route& route) {
  std::vector<Address> runners;
  for (const Hop& hop : route) runners.insert(runners.end(), {hop.primary, hop.standby});
  std::ranges::sort(runners);
  runners.erase(std::unique(runners.begin(), runners.end()), runners.end());
  std::erase(runners, Address{});
  return runners;
}

// Rows are kept where prompts diverge, where a follow-up turn would, and where this stream took them from.
std::optional<PrefixKey> prefix_at(const HubStream& stream, uint32_t position) {
  if (position == 0 || position % kPrefixBlock != 0 || position >= stream.prompt_length) return {};
  const bool keep = position == stream.shared_prefix || position == stream.start ||
                    position + kPrefixBlock >= stream.prompt_length;
  return keep ? std::optional(stream.prefix_keys[position / kPrefixBlock - 1]) : std::nullopt;
}

}  // namespace

Hub::Hub(const EngineContext& context, const HeadWeights& head, const Tokenizer* tokenizer)
    : context_(context),
      tuning_(context.config),
      head_(head),
      tokenizer_(tokenizer),
      control_(Address::of(context.transport.self().node())),
      router_(context),
      detours_(tuning_.patience_us),
      random_(context.seed) {}

void Hub::on_message(const Envelope& envelope) {
  if (envelope.read(done_)) return on_step_done(done_);
  envelope.handle<TokensSaved>([&](const TokensSaved& saved) {
    for (const auto& [id, count] : saved.streams) {
      HubStream* stream = find(id);
      if (!stream) continue;
      stream->saved = std::max(stream->saved, count);
      if (stream->phase == HubStream::Phase::kRunning && stream->sent == stream->confirmed) {
        reroute(*stream, context_.clock.now());
      }
    }
  });
  envelope.handle<StartStream>([&](StartStream& message) { start(message); });
  envelope.handle<StopStream>([&](const StopStream& stop) {
    if (HubStream* stream = find(stop.id)) drop(*stream);
  });
  envelope.handle<Located>([&](const Located& located) { on_located(envelope.from, located); });
  envelope.handle<StepRefused>([&](const StepRefused& refused) { on_refused(refused); });
  envelope.handle<Step>([&](Step& step) { pass_on(step); });
  envelope.handle<StepsQueued>([&](const StepsQueued& queued) {
    HubStream* stream = find(queued.id);
    if (stream && stream->phase == HubStream::Phase::kRunning) await_steps(*stream, context_.clock.now());
  });
  envelope.handle<Roster>([&](const Roster& roster) {
    router_.on_roster(roster);
    reroute_lost(context_.clock.now());
  });
}

void Hub::on_link_down(Address peer) {
  const Micros now = context_.clock.now();
  router_.on_link_down(peer, now);
  reroute_lost(now);
}

Micros Hub::poll() {
  if (!to_sample_.empty()) make_tokens();
  const Micros now = context_.clock.now();
  if (now >= next_deadline_) {
    next_deadline_ = kNever;
    for (auto& [id, stream] : streams_) {
      if (now >= stream.deadline) on_deadline(stream, now);
      next_deadline_ = std::min(next_deadline_, stream.deadline);
    }
    next_deadline_ = std::max(next_deadline_, now + kDeadlineTick);
  }
  start_replays(now);
  return std::min(next_deadline_, report(now));
}

HubStream* Hub::find(const StreamId& id) {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : &found->second;
}

void Hub::start(StartStream& start) {
  // The new start finds the earlier one's caches again.
  if (HubStream* earlier = find(start.id)) forget(*earlier);
  Generation& generation = start.generation;
  HubStream stream{.id = start.id,
                   .stamp = {start.driver},
                   .owner = start.owner,
                   .sampling = generation.sampling,
                   .answer = AnswerText(tokenizer_, context_.config, generation),
                   .tokens = std::move(generation.prompt)};
  stream.prompt_length = stream.tokens.size();
  stream.capacity = stream.prompt_length + generation.max_tokens;
  stream.saved = start.tokens.size();
  stream.may_have_rows = !start.fresh;
  stream.started_at = context_.clock.now();
  // The last prompt token is always computed, since the first token is drawn from it.
  extend_prefix_keys(stream.owner, std::span(stream.tokens).first(stream.prompt_length - 1),
                     stream.prefix_keys);
  if (start.fresh) stream.shared_prefix = recent_prefixes_.longest_repeated(stream.prefix_keys);
  for (const Token token : start.tokens) {
    stream.answer.push_for_finish(token);
    stream.tokens.push_back(token);
  }
  locate(streams_.emplace(start.id, std::move(stream)).first->second, context_.clock.now());
}

// Any runner may be keeping room for a stream that has waited, whether or not it has answered yet.
std::vector<Address> Hub::room_holders(const HubStream& stream) const {
  Route holders = stream.route;
  for (const auto& [runner, offer] : stream.offers) {
    if (offer.length > 0) holders.push_back({runner});
  }
  if (stream.has_waited) {
    for (const Address runner : router_.runners()) holders.push_back({runner});
  }
  return runners_of(holders);
}

void Hub::drop(HubStream& stream) {
  Release release{stream.id, stream.stamp};
  if (stream.confirmed > stream.prompt_length) {
    extend_prefix_keys(stream.owner, std::span(stream.tokens).first(stream.confirmed), stream.prefix_keys);
    release.keep_length = stream.prefix_keys.size() * kPrefixBlock;
    if (release.keep_length >= stream.prompt_length) release.keep_as = stream.prefix_keys.back();
  }
  for (const Address runner : room_holders(stream)) context_.transport.send(runner, release);
  forget(stream);
}

void Hub::forget(HubStream& stream) {
  router_.forget(stream.route);
  end_replay(stream);
  report_changed_ = true;
  streams_.erase(StreamId(stream.id));
}

void Hub::send_steps(HubStream& stream, Micros now) {
  const size_t size = hidden_bytes(context_.config);
  while (stream.sent < stream.tokens.size() && stream.made() < stream.saved + kRunAhead) {
    const uint32_t count = std::min<uint32_t>(tuning_.piece_rows - stream.sent % tuning_.piece_rows,
                                              stream.tokens.size() - stream.sent);
    const uint32_t end = stream.sent + count;
    if (end - stream.confirmed > tuning_.positions_in_flight(end, now - stream.started_at)) break;
    ++stream.stamp.serial;
    step_.id = stream.id;
    step_.stamp = stream.stamp;
    step_.hub = context_.transport.self();
    step_.position = stream.sent;
    step_.count = count;
    step_.capacity = stream.capacity;
    step_.decoding = stream.is_decoding();
    step_.prefix = prefix_at(stream, stream.sent);
    step_.route = stream.route;
    step_.hidden.resize(count * size);
    for (uint32_t row = 0; row < count; ++row)
      head_.embed(stream.tokens[stream.sent + row], &step_.hidden[row * size]);
    detours_.divert(step_, step_.hub, now);
    send_step(context_.transport, step_);
    stream.sent = end;
  }
  stream.since = now;
  await_steps(stream, now);
}

Micros Hub::step_timeout(const HubStream& stream) const {
  const Micros patience = std::max(tuning_.patience_us, 8 * usual_step_us_) * (stream.is_decoding() ? 1 : 10);
  return patience << std::min(stream.timeouts, 2U);
}

// Halfway to the timeout the hub asks whether the steps are only queued. Taking those for lost, or their idle
// caches on other spans for abandoned, would add work to an overloaded cluster until nothing finishes.
void Hub::await_steps(HubStream& stream, Micros now) {
  stream.asked_if_queued = false;
  const Micros wait = std::min(step_timeout(stream) / 2, kLongestWaitToRenew * tuning_.patience_us);
  set_deadline(stream, stream.sent == stream.confirmed ? kNever : now + wait);
}

void Hub::ask_if_queued(HubStream& stream, Micros now) {
  MOEHUB_PROBE("engine.steps_late");
  stream.asked_if_queued = true;
  for (const Address runner : runners_of(stream.route)) context_.transport.send(runner, StepsLate{stream.id});
  set_deadline(stream, now + step_timeout(stream) / 2);
}

// A result is right whichever attempt it comes from, so the first to arrive is taken.
void Hub::on_step_done(const StepDone& done) {
  HubStream* stream = find(done.id);
  if (!stream || stream->phase != HubStream::Phase::kRunning) return;
  if (done.end <= stream->confirmed || done.end > stream->sent || done.route.size() != stream->route.size() ||
      done.last_hidden.size() != hidden_bytes(context_.config)) {
    return;
  }
  const Micros now = context_.clock.now();
  if (stream->is_decoding()) {
    ++report_.timed_steps;
    report_.step_us += now - stream->since;
    usual_step_us_ += (std::min(now - stream->since, tuning_.patience_us) - usual_step_us_) / 64;
    router_.observe(done.route, now);
  } else if (stream->made() == 0) {
    report_.prompt_tokens += done.end - stream->confirmed;
  }
  for (size_t span = 0; span < done.route.size(); ++span) {
    Hop& hop = stream->route[span];
    const Hop& ran = done.route[span];
    hop.mirrored = ran.primary == hop.primary && ran.standby == hop.standby && (ran.mirrored || ran.hedged);
  }
  report_changed_ = true;
  stream->timeouts = 0;
  stream->confirmed = done.end;
  if (done.end == stream->tokens.size()) {
    to_sample_.emplace_back(done.id, done.end);
    last_hiddens_.insert(last_hiddens_.end(), done.last_hidden.begin(), done.last_hidden.end());
    return;
  }
  context_.transport.send(control_, RowsComputed{done.id, done.end});
  send_steps(*stream, now);
}

void Hub::make_tokens() {
  const Micros began = context_.clock.now();
  const size_t size = hidden_bytes(context_.config);
  draws_.clear();
  for (const auto& [id, length] : to_sample_) {
    const HubStream* stream = find(id);
    draws_.push_back({ByteView(last_hiddens_).subspan(draws_.size() * size, size),
                      stream ? stream->sampling : Sampling{}, length});
  }
  drawn_.resize(draws_.size());
  sampler_.next_tokens(head_, draws_, drawn_);
  const Micros now = context_.clock.now();
  TokensMade made;
  for (size_t i = 0; i < drawn_.size(); ++i) {
    // A stream that has since begun to recover computes its last row again.
    HubStream* stream = find(to_sample_[i].first);
    if (!stream || stream->phase != HubStream::Phase::kRunning) continue;
    if (stream->confirmed != draws_[i].position || stream->confirmed != stream->tokens.size()) continue;
    if (stream->is_decoding()) report_.sample_us += now - began;
    made.tokens.push_back(add_token(*stream, drawn_[i], now));
  }
  context_.transport.send(control_, made);
  to_sample_.clear();
  last_hiddens_.clear();
}

TokenMade Hub::add_token(HubStream& stream, Token token, Micros now) {
  const TokenMade made{stream.id, stream.made(), token, stream.answer.push_for_finish(token)};
  ++report_.tokens;
  stream.tokens.push_back(token);
  end_replay(stream);
  made.finish == Finish::kNone ? reroute(stream, now) : drop(stream);
  return made;
}

void Hub::set_deadline(HubStream& stream, Micros deadline) {
  stream.deadline = deadline;
  next_deadline_ = std::min(next_deadline_, deadline);
}

Micros Hub::report(Micros now) {
  if (!report_changed_) return kNever;
  if (now < next_report_) return next_report_;
  report_.running_streams = std::ranges::count(streams_, HubStream::Phase::kRunning,
                                               [](const auto& entry) { return entry.second.phase; });
  report_.waiting_streams = streams_.size() - report_.running_streams;
  report_.runners = router_.times(now);
  context_.transport.send(control_, report_);
  report_changed_ = false;
  next_report_ = now + kReportPeriod;
  return kNever;
}

std::unique_ptr<Actor> make_hub(const EngineContext& context, const HeadWeights& head,
                                const Tokenizer* tokenizer) {
  return std::make_unique<Hub>(context, head, tokenizer);
}

}  // namespace moehub
