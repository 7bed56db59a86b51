#include "engine/experts/promises.h"

namespace moehub {
namespace {

// In times to ask. A pass that has not called by then was given up, or is so slow that the others should go
// on.
constexpr Micros kWaitForNextLayer = 32;

}  // namespace

Promises::Promises(const EngineContext& context)
    : context_(context), time_to_ask_(time_to_ask(context.config)), spans_(context.layout.spans.size()) {}

Tick Promises::dispatch(const void* pass, PartId span, uint32_t layer) {
  const Span& layers = context_.layout.spans[span];
  SpanState& state = spans_[span];
  std::erase_if(state.promises, [&](const Promise& promise) {
    return promise.pass == pass || (promise.is_for_next_round && layer == layers.first_layer);
  });
  const Tick tick = tick_of(layers, layer, state.front);
  state.promises.push_back({pass, tick + 1, layer + 1 == layers.first_layer + layers.layer_count});
  return tick;
}

bool Promises::has(const void* pass, PartId span) const {
  return std::ranges::count(spans_[span].promises, pass, &Promise::pass) > 0;
}

void Promises::withdraw(const void* pass, PartId span) {
  std::erase_if(spans_[span].promises, [&](const Promise& it) { return it.pass == pass; });
}

void Promises::combined(const void* pass, Micros took, Micros now) {
  for (SpanState& state : spans_) {
    for (Promise& promise : state.promises) {
      if (promise.pass != pass || promise.lapses_at != kNever) continue;
      promise.lapses_at = now + (promise.is_for_next_round ? 2 * time_to_come_round(time_to_ask_, took)
                                                           : time_to_ask_ * kWaitForNextLayer);
    }
  }
}

void Promises::repeat_to(Address server) {
  for (PartId span = 0; span < spans_.size(); ++span) {
    if (std::ranges::count(spans_[span].servers, server) > 0)
      context_.transport.send(server, NextCalls{span, spans_[span].told});
  }
}

Micros Promises::poll(Micros now) {
  Micros next = kNever;
  for (PartId span = 0; span < spans_.size(); ++span) {
    SpanState& state = spans_[span];
    std::erase_if(state.promises, [&](const Promise& promise) { return now >= promise.lapses_at; });
    Tick earliest = kNoTick;
    for (const Promise& promise : state.promises) {
      if (earliest == kNoTick || promise.tick < earliest) earliest = promise.tick;
      next = std::min(next, promise.lapses_at);
    }
    if (std::exchange(state.told, earliest) == earliest) continue;
    for (const Address server : state.servers)
      context_.transport.send(server, NextCalls{span, earliest, state.needs_team});
  }
  return next;
}

}  // namespace moehub
