#pragma once

// Runners keep in step so that one read of an expert serves all their rows. Each call carries a tick. A
// server takes the lowest tick first, and holds it until every runner that has promised it has called. The
// lowest open call waits only for a runner that is computing, so no wait is circular while every call
// arrives. A cut link breaks that, so each hold also has a bound.

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "engine/hub/usual_time.h"
#include "model/config.h"
#include "plan/layout.h"
#include "protocol/experts.h"

namespace moehub {

// A pass that is further behind than this goes on when the others next come by. Catching up a layer delays
// every stream by about half a layer, and waiting doubles a gap of one runner's, or delays one first token.
inline uint32_t layers_to_catch_up(const Span& span, bool decodes) {
  return std::min(span.layer_count - 1, 2 + span.layer_count / (decodes ? 5 : 12));
}

inline Tick last_tick_left_behind(const Span& span, Tick front, bool decodes) {
  return front - std::min<Tick>(front, layers_to_catch_up(span, decodes));
}

// The first tick of `layer` that has not been left behind.
inline Tick tick_of(const Span& span, uint32_t layer, Tick front, bool decodes) {
  const Tick first = last_tick_left_behind(span, front, decodes) + 1;
  const Tick wanted = layer - span.first_layer + 1;
  return first + (wanted + span.layer_count - first % span.layer_count) % span.layer_count;
}

// The least Patience. It is about half of what a hedge costs: one core's time to read a sixteenth of a
// layer's experts.
inline Micros time_to_ask(const ModelConfig& model) {
  constexpr Micros kOneCoreBytesPerMicro = 10'000;
  return std::max<Micros>(model.expert_weights() * model.experts / 16 / kOneCoreBytesPerMicro,
                          5 * kMillisecond);
}

// In times the least.
constexpr Micros kMostPatience = 16;
// In times the patience. No server holds a tick for longer, even for a runner that answers.
constexpr Micros kLongestHold = 64;

// A peer that the others wait for is asked after this long, and given up after as long again. Most layers
// must end sooner, or the questions would outnumber the calls.
class Patience {
 public:
  explicit Patience(Micros least) : least_(least) {}

  void add_layer(Micros took) { layer_.add(std::min(took, 2 * us())); }
  Micros us() const { return std::clamp(2 * layer_.mean(), least_, kMostPatience * least_); }

 private:
  Micros least_;
  UsualTime layer_;
};

}  // namespace moehub
