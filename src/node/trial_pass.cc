#include "node/trial_pass.h"

#include <algorithm>
#include <random>

#include "engine/experts/pace_meter.h"
#include "model/batch.h"

namespace moehub {

uint32_t run_trial_pass(const ModelConfig& config, const PartWeights& span, uint32_t threads) {
  constexpr size_t kMostTimedLayers = 8;
  const uint32_t rows = prompt_rows_in_a_pass(config);
  const size_t layers = std::min(span.layers.size(), kMostTimedLayers);
  // A row's exponents follow its values, and stay 0.
  Bytes hidden(rows * hidden_bytes(config));
  std::minstd_rand random(rows);
  for (size_t row = 0; row < rows; ++row)
    std::generate_n(&hidden[row * hidden_bytes(config)], 2 * config.hidden, std::ref(random));

  ThreadPool pool(threads);
  Batch batch(config, &pool);
  SpanCache cache(config, span.layers.front().layer(), layers, rows);
  const auto time_of = [&](size_t count) {
    const SystemClock clock;
    const Micros began = clock.now();
    batch.clear();
    batch.add_rows(&cache, 0, rows, hidden.data());
    batch.run_layers(std::span(span.layers).first(count), std::span(span.experts).first(count));
    return clock.now() - began;
  };
  time_of(1);
  return 1000.0 * time_of(layers) / (layers * layer_work(config, rows));
}

}  // namespace moehub
