#include "plan/layer_costs.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "model/layer_shape.h"

namespace moehub {
namespace {

// journal/planning-the-round.md has the runs that these are fitted to.

// Norms, quantizing and activations, for each hidden value of a row, around a product or an expert.
constexpr double kValueUs = 0.004;
// Attention takes a stream at a time, and reaches about this part of its roofline.
constexpr double kAttentionRate = 0.5;
// Handing a job to a worker's threads.
constexpr double kJobUs = 30;
// A job is several steps, and each waits for its last thread: so much longer for each doubling of them.
constexpr double kDoublingUs = 8;

// A small job gains nothing by more threads.
double job_us(double core_us, double cores) {
  const double used = std::min(cores, std::max(1.0, core_us * std::numbers::ln2 / kDoublingUs));
  return kJobUs + kDoublingUs * std::log2(std::max(1.0, used)) + core_us / used;
}

}  // namespace

LayerCosts::LayerCosts(const Settings& settings, const ModelConfig& model)
    : model_(model), costs_(costs_of(settings)) {
  const double prompt_context = planned_prompt_rows(settings, model) / 2.0;
  for (uint32_t layer = 0; layer < model.layers; ++layer) {
    const LayerShape shape(model, layer);
    attention_weights_ += (shape.weights() + 1.0 * model.hidden * model.experts) / model.layers;
    shared_weights_ += 3.0 * model.hidden * model.shared_width_in(layer) / model.layers;
    decoding_in_cache_us_ +=
        product_us(shape.bytes_read(costs_.context), shape.multiply_adds(costs_.context)) / kAttentionRate /
        model.layers;
    // A prompt's rows share their reading.
    prompt_in_cache_us_ += product_us(0, shape.multiply_adds(prompt_context)) / kAttentionRate / model.layers;
  }
}

// Kernels fetch ahead, so the shorter of reading and arithmetic mostly hides behind the longer.
double LayerCosts::product_us(double bytes, double multiply_adds) const {
  return std::hypot(bytes / costs_.memory_bytes_per_us, multiply_adds / costs_.large_multiply_adds_per_us);
}

double LayerCosts::row_steps_us(double rows) const { return rows * model_.hidden * kValueUs; }

// It has two products, and about as many small steps again for heads and routing.
double LayerCosts::attention_us(BatchRows rows, double cores) const {
  return job_us(product_us(attention_weights_, rows.all() * attention_weights_) +
                    3 * row_steps_us(rows.all()) + rows.decoding * decoding_in_cache_us_ +
                    rows.prompt * prompt_in_cache_us_,
                cores);
}

double LayerCosts::shared_expert_us(double rows, double cores) const {
  if (shared_weights_ == 0) return 0;
  return job_us(product_us(shared_weights_, rows * shared_weights_) + row_steps_us(rows), cores);
}

double LayerCosts::experts_us(double experts, double visits, double cores) const {
  return job_us(product_us(experts * expert_read_bytes(model_), visits * model_.expert_weights()) +
                    row_steps_us(visits),
                cores);
}

double LayerCosts::head_us(double share, double rows, double cores) const {
  const double weights = share * head_weights(model_);
  return job_us(product_us(weights, rows * weights) + rows * costs_.sample_us, cores);
}

}  // namespace moehub
