#include "engine/experts/lockstep.h"

#include "base/check.h"
#include "base/probe.h"
#include "engine/tuning/rounds.h"

namespace moehub {

Lockstep::Lockstep(const EngineContext& context, ExpertHolders& holders)
    : context_(context), holders_(holders), patience_(context.tuning.time_to_ask) {
  for (PartId span = 0; span < context.layout.spans.size(); ++span) {
    spans_.push_back({.told = {span}});
    spokesmen_.emplace_back(span, context.layout.spans[span], context.tuning.time_to_ask, context.transport);
  }
}

bool Lockstep::can_go_alone(PartId span) {
  return holders_.are_all_here(span) && !holders_.servers[context_.transport.self()].silent;
}

// A runner that reads alone keeps its own server from the others' calls, so a team shares all or nothing.
bool Lockstep::goes_alone(PartId span, bool is_quicker, Micros now) {
  if (!can_go_alone(span)) return false;
  spans_[span].needs_team = !is_quicker;
  if (!is_quicker || spans_[span].others.needs_team(now)) return false;
  MOEHUB_PROBE("engine.experts_read_alone");
  wire_.add(wire_us() - wire_us() / kWireFading);
  return true;
}

void Lockstep::begin(LayerExchange& pass, PartId span, bool is_alone, Micros now) {
  MOEHUB_CHECK(pass.micro_batch < kMostMicroBatches);
  // It cannot come to another span before this pass ends, which may be waiting for that span's runners.
  for (SpanState& state : spans_) std::erase_if(state.promises, std::mem_fn(&Promise::is_for_next_round));
  const uint32_t layer = context_.layout.spans[span].first_layer;
  pass.tick = is_alone ? kNoTick : promise(pass, span, layer, now + kWaitForNextLayer * patience());
}

Tick Lockstep::promise(const LayerExchange& pass, PartId span, uint32_t layer, Micros lapses_at) {
  withdraw(pass, span);
  const Span& layers = context_.layout.spans[span];
  const bool is_for_next_round = layer == layers.first_layer + layers.layer_count;
  // The next round's plan may put its rows in either micro-batch.
  const Tick tick =
      tick_of(layers, layer, is_for_next_round ? 0 : pass.micro_batch, spans_[span].front, pass.streams > 0);
  spans_[span].promises.push_back({&pass, tick, pass.streams, is_for_next_round, lapses_at});
  return tick;
}

Tick Lockstep::take_tick(const LayerExchange& pass) {
  const PartId span = context_.layout.span_of(pass.layer);
  if (pass.tick == kNoTick && can_go_alone(span)) return kNoTick;
  const Tick tick = promise(pass, span, pass.layer, kNever);
  Promise& next = spans_[span].promises.back();
  next.is_for_next_round = layers_until(tick) % context_.layout.spans[span].layer_count == 0;
  next.tick += kMostMicroBatches - (next.is_for_next_round ? pass.micro_batch : 0);
  return tick;
}

void Lockstep::combined(const LayerExchange& pass, Micros now) {
  patience_.add_layer(now - pass.began);
  // It may have just learned that its round is over, and must not hold up a crew that it waits for.
  if (pass.tick != kNoTick)
    promise(pass, context_.layout.span_of(pass.layer), pass.layer + 1, now + kWaitForNextLayer * patience());
}

void Lockstep::withdraw(const LayerExchange& pass, PartId span) {
  std::erase_if(spans_[span].promises, [&](const Promise& promise) { return promise.pass == &pass; });
}

void Lockstep::end(const LayerExchange& pass, PartId span) {
  for (Promise& promise : spans_[span].promises) {
    if (promise.pass == &pass) promise.pass = nullptr;
  }
}

void Lockstep::keep_place(Micros until) {
  for (SpanState& state : spans_) {
    for (Promise& promise : state.promises) {
      if (promise.pass == nullptr) promise.lapses_at = until;
    }
  }
}

void Lockstep::on_report(const LayerExchange& pass, const TickReport& report, std::optional<Micros> wire_us) {
  Tick& front = spans_[context_.layout.span_of(pass.layer)].front;
  front = std::max(front, report.front);
  costs_ = report.costs;
  if (wire_us) wire_.add(std::max<Micros>(*wire_us, 0));
}

void Lockstep::on_promise(Address from, NextCalls next, Micros now) {
  if (next.span >= spans_.size()) return;
  SpanState& state = spans_[next.span];
  if (from == state.told_to) {
    next.load.streams -= std::min(next.load.streams, state.told.load.streams);
    next.load.prompts -= std::min(next.load.prompts, state.told.load.prompts);
  } else if (from == context_.transport.self()) {
    return;
  }
  state.others.hear(from, next, now + kTeamMemory * patience());
}

void Lockstep::on_message(const Envelope& envelope) {
  envelope.handle<OwnNextCalls>([&](const OwnNextCalls& own) {
    if (own.next.span < spans_.size())
      spokesmen_[own.next.span].on_promise(envelope.from, own, context_.clock.now());
  });
  envelope.handle<AskNextCalls>([&](const AskNextCalls& ask) {
    if (ask.span < spans_.size()) answer(envelope.from, ask);
  });
  envelope.handle<SilenceToPassOn>([&](const SilenceToPassOn& news) {
    if (news.span < spans_.size())
      spokesmen_[news.span].pass_on(news.server, holders_.runners(news.span), context_.clock.now());
  });
}

void Lockstep::on_link_down(Address peer) {
  for (Spokesman& spokesman : spokesmen_) spokesman.forget(peer);
}

void Lockstep::answer(Address asker, const AskNextCalls& ask) {
  const SpanState& state = spans_[ask.span];
  if (ask.by_spokesman) {
    const NextCalls next = asker == state.told_to ? state.told : NextCalls{ask.span};
    return context_.transport.send(asker, OwnNextCalls{next, state.front});
  }
  if (state.told_to || state.told.tick == kNoTick) return spokesmen_[ask.span].repeat_to(asker);
  context_.transport.send(asker, state.told);
}

void Lockstep::tell(const SpanState& state) {
  if (state.told_to) return context_.transport.send(state.told_to, OwnNextCalls{state.told, state.front});
  for (const Address server : holders_.team(state.told.span)) context_.transport.send(server, state.told);
}

void Lockstep::tell_of_silence(PartId span, Address server, Micros now) {
  if (const Address spokesman = holders_.spokesman(span, now))
    return context_.transport.send(spokesman, SilenceToPassOn{span, server});
  for (const Address runner : holders_.runners(span)) context_.transport.send(runner, ServerIsSilent{server});
}

// Only calls that were made once are timed, and over slow links the first ones are all made twice.
Micros Lockstep::round_trip_us(PartId span) const { return std::max(wire_us(), idle_round_trip_us(span)); }

Micros Lockstep::idle_round_trip_us(PartId span) const {
  return context_.delays.usual(holders_.team(span), &LinkDelays::Reading::at_best).value_or(wire_us());
}

Micros Lockstep::poll(Micros now) {
  Micros next = kNever;
  for (SpanState& state : spans_) {
    std::erase_if(state.promises, [&](const Promise& promise) { return now >= promise.lapses_at; });
    NextCalls earliest{
        .span = state.told.span, .needs_team = state.needs_team, .load = {.prompts = has_prompt_}};
    for (const Promise& promise : state.promises) {
      if (earliest.tick == kNoTick || promise.tick < earliest.tick) earliest.tick = promise.tick;
      earliest.load.streams += promise.streams;
      next = std::min(next, promise.lapses_at);
    }
    const Address to = earliest.tick == kNoTick ? state.told_to : holders_.spokesman(earliest.span, now);
    if (to != state.told_to && std::exchange(state.told.tick, kNoTick) != kNoTick) {
      MOEHUB_PROBE("engine.promise_moved");
      tell(state);
    }
    state.told_to = to;
    if (std::exchange(state.told, earliest).tick != earliest.tick) tell(state);
    next = std::min(next, spokesmen_[earliest.span].poll(holders_.team(earliest.span), now));
  }
  return next;
}

}  // namespace moehub
