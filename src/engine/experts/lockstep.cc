#include "engine/experts/lockstep.h"

#include "base/probe.h"
#include "plan/stage_costs.h"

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

Tick Lockstep::take_tick(const LayerExchange& pass, Micros now) {
  const PartId span = context_.layout.span_of(pass.layer);
  const Span& layers = context_.layout.spans[span];
  SpanState& state = spans_[span];
  const bool is_alone = goes_alone(pass, span, now);
  std::erase_if(state.promises, [&](const Promise& promise) {
    return promise.pass == &pass || (promise.is_for_next_round && pass.layer == layers.first_layer);
  });
  if (is_alone) return kNoTick;
  const Tick tick = tick_of(layers, pass.layer, state.front, pass.streams > 0);
  state.promises.push_back(
      {&pass, tick + 1, pass.streams, pass.layer + 1 == layers.first_layer + layers.layer_count});
  return tick;
}

// A runner that reads alone keeps its own server from the others' calls, so a team shares all or nothing.
bool Lockstep::goes_alone(const LayerExchange& pass, PartId span, Micros now) {
  if (!holders_.are_all_here(span) || holders_.servers[context_.transport.self()].silent) return false;
  if (pass.layer != context_.layout.spans[span].first_layer) return pass.tick == kNoTick;
  SpanState& state = spans_[span];
  state.needs_team = !is_quicker_alone(span, pass.batch->rows());
  return !state.needs_team && now >= state.others_need_team_until;
}

// A pass of few rows saves less by sharing its work than the exchange costs.
bool Lockstep::is_quicker_alone(PartId span, uint32_t rows) {
  const uint32_t team = holders_.team(span).size();
  const double rows_passed_on = rows * context_.config.experts_per_token * (1 - 1.0 / team);
  const double saved_ns = costs_.ns(reads_saved_by_sharing(context_.config, rows, team), rows_passed_on);
  if (saved_ns / 1000 >= exchange_us(wire_us_, 0, team)) return false;
  MOEHUB_PROBE("engine.experts_read_alone");
  // It fades, so that a bad moment on the network is not believed for ever.
  wire_us_ -= wire_us_ / kWireMemoryPasses;
  return true;
}

void Lockstep::combined(const LayerExchange& pass, Micros now) {
  patience_.add_layer(now - pass.began);
  const PartId span = context_.layout.span_of(pass.layer);
  for (Promise& promise : spans_[span].promises) {
    if (promise.pass != &pass) continue;
    promise.lapses_at = now + kWaitForNextLayer * patience();
    // It may have just learned that its round is over, and must not hold up a crew that it waits for.
    promise.tick = tick_of(context_.layout.spans[span], pass.layer + 1, spans_[span].front, pass.streams > 0);
  }
}

void Lockstep::withdraw(const LayerExchange& pass, PartId span) {
  std::erase_if(spans_[span].promises, [&](const Promise& promise) { return promise.pass == &pass; });
}

void Lockstep::keep_place(PartId span, Micros until) {
  for (Promise& promise : spans_[span].promises) {
    if (promise.is_for_next_round) promise.lapses_at = until;
  }
}

// It cannot come to another span before this pass ends, which may be waiting for that span's runners.
void Lockstep::note_pass_begun(PartId span, Micros now) {
  for (PartId each = 0; each < spans_.size(); ++each)
    keep_place(each, each == span ? now + kWaitForNextLayer * patience() : now);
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
Micros Lockstep::round_trip_us(PartId span) const {
  const auto probed = context_.delays.usual(holders_.team(span), &LinkDelays::Reading::at_best);
  return std::max<Micros>(wire_us(), probed.value_or(0));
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
