#pragma once

// Runners keep in step so that one read of an expert serves all their rows. Each call carries a tick. A
// server takes the lowest tick first, and holds it until every runner that has promised it has called. The
// lowest open call waits only for a runner that is computing, so no wait is circular.

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "model/config.h"
#include "plan/layout.h"
#include "protocol/experts.h"

namespace moehub {

constexpr uint32_t kLayersToCatchUp = 2;

// A pass that is further behind than the others wait for goes on when they next come by. Catching up a layer
// delays every stream by about half a layer, and waiting delays one runner's by most of a round.
inline Tick last_tick_left_behind(const Span& span, Tick front) {
  const Tick waited_for = std::min(span.layer_count - 1, kLayersToCatchUp + span.layer_count / 16);
  return front - std::min(front, waited_for);
}

// The first tick of `layer` that has not been left behind.
inline Tick tick_of(const Span& span, uint32_t layer, Tick front) {
  const Tick first = last_tick_left_behind(span, front) + 1;
  const Tick wanted = layer - span.first_layer + 1;
  return first + (wanted + span.layer_count - first % span.layer_count) % span.layer_count;
}

// A peer that the others wait for is asked after this long, and given up after as long again. It is about
// half of what a hedge costs: one core's time to read a sixteenth of a layer's experts.
inline Micros time_to_ask(const ModelConfig& model) {
  constexpr Micros kOneCoreBytesPerMicro = 10'000;
  return std::max<Micros>(model.expert_weights() * model.experts / 16 / kOneCoreBytesPerMicro,
                          5 * kMillisecond);
}

// How long streams may take to their hubs and back before the next round leaves without them. On slower cores
// the hubs take longer too, and a round that is missed costs more.
inline Micros time_to_come_round(Micros time_to_ask, Micros layer_us) {
  return std::clamp(layer_us, 2 * time_to_ask, 8 * time_to_ask);
}

}  // namespace moehub
