#pragma once

// Runners keep in step so that one read of an expert serves all their rows. Each call carries a tick. A
// server takes the lowest tick first, and holds it until every runner that has promised it has called. The
// lowest open call waits only for a runner that is computing, so no wait is circular while every call
// arrives. A cut link breaks that, so each hold also has a bound.

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "engine/peers/usual_time.h"
#include "engine/tuning/rounds.h"
#include "model/config.h"
#include "plan/layout.h"
#include "protocol/experts.h"

namespace moehub {

// Each layer of a round has this many ticks, of which a team may use only the first. Servers take a layer's
// micro-batches in turn, so one computes while the other travels, and neither can get ahead. A stream may
// therefore be in either one in any round.
constexpr uint32_t kMostMicroBatches = 2;

// The layers of all rounds so far, with the tick's own.
inline uint64_t layers_until(Tick tick) { return tick / kMostMicroBatches; }
inline uint32_t micro_batch_of(Tick tick) { return tick % kMostMicroBatches; }

// A pass that is further behind than this goes on when the others next come by. Catching up a layer delays
// every stream by a round trip or more. That is better than doubling one stream's gap, but no first token is
// worth it, so a prompt gets only the slack that a punctual pass needs.
inline uint32_t layers_to_catch_up(const Span& span, bool decodes) {
  return std::min<uint32_t>(span.layer_count - 1, 2 + (decodes ? span.layer_count / 5 : 0));
}

// In the count of layers_until().
inline uint64_t last_layer_left_behind(const Span& span, Tick front, bool decodes) {
  return layers_until(front) - std::min<uint64_t>(layers_until(front), layers_to_catch_up(span, decodes));
}

// The micro-batch's first tick of `layer` that has not been left behind.
inline Tick tick_of(const Span& span, uint32_t layer, uint32_t micro_batch, Tick front, bool decodes) {
  const uint64_t first = last_layer_left_behind(span, front, decodes) + 1;
  const uint64_t wanted = layer - span.first_layer + 1;
  const uint64_t ahead = (wanted + span.layer_count - first % span.layer_count) % span.layer_count;
  return (first + ahead) * kMostMicroBatches + micro_batch;
}

// A peer that the others wait for is asked after this long, and given up after as long again. Most layers
// must end sooner, or the questions would outnumber the calls.
class Patience {
 public:
  explicit Patience(Micros least) : least_(least) {}

  void add_layer(Micros took) { layer_.add(std::min(took, 2 * us())); }
  Micros us() const { return for_layers_of(layer_.mean(), least_); }
  Micros longest_hold() const { return kLongestHold * std::min(us(), kMostPatience * least_); }

  static Micros for_layers_of(Micros layer_us, Micros least) {
    return std::clamp(2 * layer_us, least, std::max(kMostPatience * least, kSecond));
  }

 private:
  Micros least_;
  UsualTime layer_;
};

}  // namespace moehub
