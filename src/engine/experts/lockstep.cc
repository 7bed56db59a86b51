#include "engine/experts/lockstep.h"

#include "base/probe.h"

namespace moehub {
namespace {

// Both in times the patience. A pass that has not called by then was given up, or is so slow that the others
// should go on.
constexpr Micros kWaitForNextLayer = 32;
// Longer than the rest between two rounds.
constexpr Micros kTeamMemory = 16;
constexpr double kWireSmoothing = 32;
constexpr double kWireMemoryPasses = 256;

}  // namespace

Lockstep::Lockstep(const EngineContext& context, ExpertHolders& holders)
    : context_(context), holders_(holders), patience_(time_to_ask(context.config)) {
  for (PartId span = 0; span < context.layout.spans.size(); ++span) spans_.push_back({.told = {span}});
}

bool Lockstep::can_go_alone(PartId span) {
  return holders_.are_all_here(span) && !holders_.servers[context_.transport.self()].silent;
}

// A runner that reads alone keeps its own server from the others' calls, so a team shares all or nothing.
bool Lockstep::goes_alone(PartId span, bool is_quicker, Micros now) {
  if (!can_go_alone(span)) return false;
  spans_[span].needs_team = !is_quicker;
  if (!is_quicker || now < spans_[span].others_need_team_until) return false;
  MOEHUB_PROBE("engine.experts_read_alone");
  // It fades, so that a bad moment on the network is not believed for ever.
  wire_us_ -= wire_us_ / kWireMemoryPasses;
  return true;
}

void Lockstep::begin(LayerExchange& pass, PartId span, bool is_alone, Micros now) {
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
  // Clipped, so that a stall does not pass for a slow network.
  if (wire_us)
    wire_us_ += (std::clamp<double>(*wire_us, 0, 4 * wire_us_ + kMillisecond) - wire_us_) / kWireSmoothing;
}

void Lockstep::on_promise(Address runner, const NextCalls& next, Micros now) {
  if (next.span >= spans_.size() || runner == context_.transport.self()) return;
  if (next.needs_team) spans_[next.span].others_need_team_until = now + kTeamMemory * patience();
  Heard& heard = spans_[next.span].others[runner];
  heard.load.prompts = std::min(next.load.prompts, 1U);
  heard.prompts_until = now + kTeamMemory * patience();
  // Streams that are late in coming back still count.
  if (next.load.streams > 0)
    std::tie(heard.load.streams, heard.streams_until) = std::tie(next.load.streams, heard.prompts_until);
}

// Only calls that were made once are timed, and over slow links the first ones are all made twice.
Micros Lockstep::round_trip_us(PartId span) const { return std::max(wire_us(), idle_round_trip_us(span)); }

Micros Lockstep::idle_round_trip_us(PartId span) const {
  return context_.delays.usual(holders_.team(span), &LinkDelays::Reading::at_best).value_or(wire_us());
}

RoundLoad Lockstep::others_load(PartId span, Micros now) const {
  RoundLoad all;
  for (const auto& [runner, heard] : spans_[span].others) {
    if (now < heard.streams_until) all.streams += heard.load.streams;
    if (now < heard.prompts_until) all.prompts += heard.load.prompts;
  }
  return all;
}

void Lockstep::repeat_to(Address server, PartId span) {
  if (span < spans_.size()) context_.transport.send(server, spans_[span].told);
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
    if (std::exchange(state.told, earliest).tick == earliest.tick) continue;
    for (const Address server : holders_.team(earliest.span)) context_.transport.send(server, earliest);
  }
  return next;
}

}  // namespace moehub
