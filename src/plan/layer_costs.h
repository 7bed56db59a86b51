#pragma once

// What one worker takes for its part of a layer with large experts. No time rises with more cores.

#include "model/config.h"
#include "plan/cost_model.h"

namespace moehub {

struct BatchRows {
  double decoding = 0;
  double prompt = 0;

  double all() const { return decoding + prompt; }
  BatchRows operator/(double parts) const { return {decoding / parts, prompt / parts}; }
};

// Each is of the mean layer.
class LayerCosts {
 public:
  // `model` must outlive it.
  LayerCosts(const Settings& settings, const ModelConfig& model);

  // With the projections and the router.
  double attention_us(BatchRows rows, double cores) const;
  double shared_expert_us(double rows, double cores) const;
  // A visit is one row at one expert.
  double experts_us(double experts, double visits, double cores) const;
  // Reads this share of the output matrix, and draws a token for each row.
  double head_us(double share, double rows, double cores) const;

 private:
  // For one core.
  double product_us(double bytes, double multiply_adds) const;
  double row_steps_us(double rows) const;

  const ModelConfig& model_;
  const MachineCosts costs_;
  double attention_weights_ = 0;
  double shared_weights_ = 0;
  double decoding_in_cache_us_ = 0;
  double prompt_in_cache_us_ = 0;
};

}  // namespace moehub
