#include "model/tensors.h"

#include <algorithm>

#include <fmt/format.h>

#include "kernels/fixed_point.h"
#include "kernels/layouts.h"

namespace moehub {
namespace {

ExpertSpec expert_named(const ModelConfig& config, const std::string& name, const std::string& group) {
  return {{name + ".gate_up", group, 2 * config.expert_width, config.hidden},
          {name + ".down", group, config.hidden, config.expert_width}};
}

TensorSpec gains_named(const ModelConfig& config, const std::string& name, const std::string& group) {
  return {name + ".gain", TensorType::kInt16, {config.hidden}, group};
}

template <typename T>
Result<> read_values(const TensorSource& source, const TensorSpec& spec, std::vector<T>& out) {
  out.resize(tensor_bytes(spec) / sizeof(T));
  return source.read(spec, {reinterpret_cast<uint8_t*>(out.data()), out.size() * sizeof(T)});
}

Result<> read_within(const TensorSource& source, const TensorSpec& spec, int32_t least, int32_t most,
                     std::vector<int16_t>& out) {
  return read_values(source, spec, out).and_then([&]() -> Result<> {
    if (std::ranges::all_of(out, [&](int32_t value) { return value >= least && value <= most; })) return {};
    return fail(fmt::format("tensor {} has a value outside {}..{}", spec.name, least, most));
  });
}

}  // namespace

Result<> check_supported(const ModelConfig& config) {
  struct Range {
    const char* field;
    uint64_t value;
    uint64_t least;
    uint64_t most;
    uint64_t multiple = 1;
  };
  constexpr uint32_t kWidest = 8192;
  constexpr uint32_t kMostHeads = 128;
  const bool wide = config.arithmetic == Arithmetic::kWide;
  // The wide arithmetic mixes whole blocks.
  const uint32_t unit = wide ? kBlockSize : kTile;
  const uint32_t most_heads = std::min(kMostHeads, kWidest / std::max(config.head_size, 1U));
  std::vector<Range> ranges = {
      {"num_hidden_layers", config.layers, 1, 256},
      {"num_experts", config.experts, 1, 1024},
      {"num_experts_per_tok", config.experts_per_token, 1, std::min(config.experts, 16U)},
      {"hidden_size", config.hidden, unit, kWidest, unit},
      {"moe_intermediate_size", config.expert_width, unit, kWidest, unit},
      {"head_dim", config.head_size, unit, wide ? 2 * kBlockSize : kBlockSize, unit},
      {"num_key_value_heads", config.kv_heads, 1, most_heads},
      {"num_attention_heads", config.query_heads, config.kv_heads, most_heads, config.kv_heads},
      {"vocab_size", config.vocabulary, 2, wide ? 1U << 18 : 1U << 16},
      {"max_position_embeddings", config.context_limit, 2, kLongestContext},
      {"sliding_window", config.window, 1, kLongestContext},
      {"full_attention_interval", config.full_attention_period, 1, UINT32_MAX},
      {"eos_token_id", config.eos_token, 0, config.vocabulary - 1},
      {"rope_theta", config.rope_base, 2, 1'000'000'000},
      {"rms_norm_eps_units", config.norm_epsilon, 256, 1U << 20},
  };
  for (const Token token : config.other_end_tokens)
    ranges.push_back({"eos_token_id", token, 0, config.vocabulary - 1});
  for (const auto& [field, value, least, most, multiple] : ranges) {
    if (value >= least && value <= most && value % multiple == 0) continue;
    return fail(fmt::format("{} is {}, but must be {}from {} to {}", field, value,
                            multiple > 1 ? fmt::format("a multiple of {} ", multiple) : "", least, most));
  }
  return {};
}

ExpertSpec expert_spec(const ModelConfig& config, uint32_t layer, uint32_t expert) {
  return expert_named(config, fmt::format("layers.{}.experts.{}", layer, expert),
                      fmt::format("layer-{:03}-experts-{:03}", layer, expert - expert % kExpertsPerGroup));
}

LayerSpec layer_spec(const ModelConfig& config, uint32_t layer) {
  const std::string prefix = fmt::format("layers.{}.", layer);
  const std::string group = fmt::format("layer-{:03}", layer);
  LayerSpec spec{.attention_norm = gains_named(config, prefix + "attention_norm", group),
                 .qkv = {prefix + "qkv", group, (config.query_heads + 2 * config.kv_heads) * config.head_size,
                         config.hidden},
                 .attention_output = {prefix + "attention_output", group, config.hidden,
                                      config.query_heads * config.head_size},
                 .expert_norm = gains_named(config, prefix + "expert_norm", group),
                 .router = {prefix + "router", group, config.experts, config.hidden}};
  if (config.head_norms)
    spec.head_norms = {prefix + "head_norms.gain", TensorType::kInt16, {2, config.head_size}, group};
  if (config.shared_expert) spec.shared = expert_named(config, prefix + "shared", group);
  return spec;
}

HeadSpec head_spec(const ModelConfig& config) {
  return {{"embedding", "head", config.vocabulary, config.hidden},
          gains_named(config, "final_norm", "head"),
          {"head", "head", config.vocabulary, config.hidden}};
}

std::vector<TensorSpec> model_tensors(const ModelConfig& config) {
  std::vector<TensorSpec> tensors;
  const auto add = [&tensors](const auto&... matrices) {
    (tensors.insert(tensors.end(), {matrices.weight(), matrices.scale()}), ...);
  };
  const HeadSpec head = head_spec(config);
  tensors.push_back(head.norm);
  add(head.embedding, head.output);
  for (uint32_t layer = 0; layer < config.layers; ++layer) {
    const LayerSpec dense = layer_spec(config, layer);
    tensors.insert(tensors.end(), {dense.attention_norm, dense.expert_norm});
    add(dense.qkv, dense.attention_output, dense.router);
    if (dense.head_norms) tensors.push_back(*dense.head_norms);
    if (dense.shared) add(dense.shared->gate_up, dense.shared->down);
    for (uint32_t id = 0; id < config.experts; ++id) {
      const ExpertSpec expert = expert_spec(config, layer, id);
      add(expert.gate_up, expert.down);
    }
  }
  return tensors;
}

size_t tensor_bytes(const TensorSpec& tensor) {
  size_t bytes = size_t{1} << static_cast<int>(tensor.type);
  for (const uint32_t extent : tensor.shape) bytes *= extent;
  return bytes;
}

Result<> read_matrix(const TensorSource& source, const MatrixSpec& spec, Matrix& out) {
  return read_values(source, spec.weight(), out.weights).and_then([&] {
    const Ranges& ranges = source.config().ranges();
    return read_within(source, spec.scale(), ranges.least_scale, ranges.scale_limit, out.scales);
  });
}

Result<> read_gains(const TensorSource& source, const TensorSpec& spec, std::vector<int16_t>& out) {
  const int32_t limit = source.config().ranges().gain_limit;
  return read_within(source, spec, -limit, limit, out);
}

}  // namespace moehub
