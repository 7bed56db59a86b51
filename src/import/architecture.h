#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "model/config.h"

namespace moehub {

// What the user may choose of a folder.
struct Encoding {
  uint32_t arithmetic_version = 4;      // or 3
  std::optional<uint32_t> expert_bits;  // without it, MXFP4 keeps its 4 and the rest get 8
};

// What a checkpoint calls a layer's router and routed experts. Without fused tensors, each expert has three.
struct ExpertNames {
  std::string router;  // before ".weight"
  std::string fused_gates_and_ups;
  std::string fused_downs;
};

// A family of models, as one checkpoint's config.json sets it. The multipliers go into the weights.
struct Architecture {
  ModelConfig config;  // named after its model_type
  // The published names, and then any that transformers saves instead.
  std::vector<ExpertNames> expert_names;
  bool tied_head = false;
  bool attention_input_biases = false;
  bool attention_output_bias = false;
  bool sinks = false;
  // The router and the experts have biases, gates and ups alternate, and unpacked experts are transposed.
  bool gpt_oss_experts = false;
  bool mxfp4 = false;
  bool index_pairs_halves = false;  // for RoPE, whereas latent attention pairs neighbours
  uint32_t draft_layers = 0;        // after the last. They only guess tokens ahead, and change no answer
  uint32_t turned_pairs = 0;        // of a head, by RoPE
  double turned_multiplier = 1;
  double embedding_multiplier = 1;
  double query_multiplier = 1;  // beyond the usual 1 / sqrt(head size)
  double residual_multiplier = 1;
  double routed_multiplier = 1;
  double logit_multiplier = 1;
  double gate_slope = 1;  // within its sigmoid
};

// Reads a checkpoint folder's config.json, and refuses by name any setting that would be computed wrongly.
Result<Architecture> read_architecture(const std::filesystem::path& dir, const Encoding& encoding = {});
// The end tokens of generation_config.json, if it has any, replace those of config.json.
Result<> set_end_tokens(std::string_view text, ModelConfig& config);

}  // namespace moehub
