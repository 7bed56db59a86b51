#include "model/tensors.h"

#include <algorithm>

#include <fmt/format.h>

#include "kernels/latent.h"
#include "kernels/whole_row.h"
#include "model/layer_shape.h"

namespace moehub {
namespace {

MatrixSpec matrix_named(const ModelConfig& config, std::string name, const std::string& group,
                        uint32_t outputs, uint32_t inputs, uint32_t bits = 8) {
  return {std::move(name), group, outputs, inputs, matrix_form(config.arithmetic, bits)};
}

ExpertSpec expert_named(const ModelConfig& config, const std::string& name, const std::string& group,
                        uint32_t width, uint32_t bits) {
  return {matrix_named(config, name + ".gate_up", group, 2 * width, config.hidden, bits),
          matrix_named(config, name + ".down", group, config.hidden, width, bits)};
}

TensorSpec gains_named(const ModelConfig& config, const std::string& name, const std::string& group,
                       std::vector<uint32_t> shape) {
  return {name + ".gain", config.is_whole_row() ? TensorType::kInt32 : TensorType::kInt16, std::move(shape),
          group};
}

LatentSpec latent_spec(const ModelConfig& config, uint32_t layer, const std::string& prefix,
                       const std::string& group) {
  const LatentSizes& sizes = config.latent;
  LatentSpec spec{.query_norm = gains_named(config, prefix + "query_norm", group, {sizes.query}),
                  .latent_norm = gains_named(config, prefix + "latent_norm", group, {sizes.cached}),
                  .queries = matrix_named(config, prefix + "queries", group,
                                          LayerShape(config, layer).query_outputs(), sizes.query),
                  .fold = matrix_named(config, prefix + "fold", group, config.query_heads * sizes.cached,
                                       sizes.plain_key),
                  .unfold = matrix_named(config, prefix + "unfold", group, config.query_heads * sizes.value,
                                         sizes.cached)};
  if (!config.has_index(layer)) return spec;
  spec.index_norm = gains_named(config, prefix + "index_norm", group, {latent::kIndexSize});
  spec.index_bias = {prefix + "index_norm.bias", TensorType::kInt32, {latent::kIndexSize}, group};
  return spec;
}

// In runs of a fixed length with no early end, which GCC vectorises. Loading checks every weight.
template <typename T>
bool all_fit(const std::vector<T>& values, const auto& fits) {
  constexpr size_t kRun = 256;
  uint8_t misfits = 0;
  size_t start = 0;
  for (; start + kRun <= values.size(); start += kRun) {
    for (size_t i = 0; i < kRun; ++i) misfits |= !fits(values[start + i]);
  }
  return misfits == 0 && std::all_of(values.begin() + start, values.end(), fits);
}

template <typename T>
Result<> check_within(const TensorSpec& spec, const std::vector<T>& values, int32_t least, int32_t most) {
  if (all_fit(values, [=](T value) { return std::min<T>(std::max<T>(value, least), most) == value; }))
    return {};
  return fail(fmt::format("tensor {} has a value outside {}..{}", spec.name, least, most));
}

// An int16 or int32 tensor. Widening adds two equal bytes, and so keeps the parity.
Result<> read_within(const TensorSource& source, const TensorSpec& spec, int32_t least, int32_t most,
                     std::vector<int32_t>& out, uint8_t& parity) {
  std::vector<int16_t> shorts;
  const Result<> read =
      spec.type == TensorType::kInt32
          ? read_values(source, spec, out, parity)
          : read_values(source, spec, shorts, parity).map([&] { out.assign(shorts.begin(), shorts.end()); });
  return read.and_then([&] { return check_within(spec, out, least, most); });
}

// No weight may be past 127 either way, whether stored or as a code times its factor.
Result<> read_whole_row_parts(const TensorSource& source, const MatrixSpec& spec, Matrix& out) {
  const int32_t limit = kWholeRowRanges.value_limit;
  if (Result<> read = read_within(source, spec.bias(), -limit, limit, out.biases, out.parity); !read)
    return read;
  if (spec.form == MatrixForm::kEightBits) return check_within(spec.weight(), out.weights, -127, 127);
  out.codes = source.config().expert_codes;
  const auto [least_code, most_code] = std::ranges::minmax(out.codes);
  const int most = std::min(127 / std::max<int>({-least_code, most_code, 1}), kLargestWholeFactor);
  return read_values(source, spec.factor(), out.factors, out.parity).and_then([&]() -> Result<> {
    const auto fits = [most = static_cast<int8_t>(most)](int8_t factor) {
      return (factor >= -most) & ((factor <= most) | (factor > kLargestWholeFactor));
    };
    if (all_fit(out.factors, fits)) return {};
    return fail(fmt::format("tensor {} has a whole factor outside {}..{}", spec.factor().name, -most, most));
  });
}

struct Range {
  const char* field;
  int64_t value;
  int64_t least;
  int64_t most;
  int64_t multiple = 1;
};

void add_whole_row_ranges(const ModelConfig& config, uint32_t widest, std::vector<Range>& ranges) {
  constexpr int32_t kLimit = kWholeRowRanges.value_limit;
  const int64_t pairs = config.head_size / 2;
  const int64_t codes = config.expert_bits == 4 ? 16 : 0;
  const uint32_t narrowest = std::min(config.hidden, config.expert_width);
  ranges.insert(ranges.end(), {{"shared_intermediate_size", config.shared_width, 0, widest, kBlockSize},
                               {"dense_layers", config.dense_layers, 0, config.layers - 1},
                               {"dense_intermediate_size", config.dense_width,
                                config.dense_layers > 0 ? kBlockSize : 0, widest, kBlockSize},
                               {"the length of rope_turns", std::ssize(config.rope_turns), pairs, pairs},
                               {"key_bits", config.key_bits, 8, 12, 4},
                               {"gate_limit", config.gating.gate_limit, 0, kLimit},
                               {"up_limit", config.gating.up_limit, 0, kLimit},
                               {"up_offset", config.gating.up_offset, 0, kLimit},
                               {"expert_bits", config.expert_bits, 4, 8, 4},
                               {"the length of expert_codes", std::ssize(config.expert_codes), codes, codes},
                               {"expert_outliers", config.expert_outliers, 0,
                                std::min(narrowest / 2, whole_row::kMostOutliers)}});
  for (const int8_t code : config.expert_codes) ranges.push_back({"one of expert_codes", code, -15, 15});
}

void add_group_ranges(const ModelConfig& config, std::vector<Range>& ranges) {
  const int64_t groups = std::max(config.expert_groups.count, 1U);
  const int64_t size = std::max<int64_t>(config.experts / groups, 1);
  ranges.insert(ranges.end(), {{"expert_groups", config.expert_groups.count, 1,
                                config.sigmoid_router ? std::max(config.experts / 2, 1U) : 1},
                               {"num_experts", config.experts, groups, config.experts, groups},
                               {"chosen_groups", config.expert_groups.chosen,
                                (config.experts_per_token + size - 1) / size, groups}});
}

// Without latent attention, all of these must be 0.
void add_latent_ranges(const ModelConfig& config, std::vector<Range>& ranges) {
  const auto size = [&](const char* field, int64_t value, int64_t most) {
    return config.is_latent() ? Range{field, value, kBlockSize, most, kBlockSize} : Range{field, value, 0, 0};
  };
  const Index& index = config.index;
  const int64_t has_index = index.count > 0;
  ranges.insert(ranges.end(), {size("latent_size", config.latent.cached, 1024),
                               size("query_latent_size", config.latent.query, 2048),
                               size("plain_key_size", config.latent.plain_key, 256),
                               size("value_size", config.latent.value, 256),
                               {"index_count", index.count, 0, config.is_latent() ? 2048 : 0},
                               {"index_heads", index.heads, has_index, 64 * has_index},
                               {"the length of index_layers", std::ssize(index.layers), has_index,
                                config.layers * has_index}});
  for (size_t i = 0; i < index.layers.size(); ++i) {
    ranges.push_back(i == 0 ? Range{"the first of index_layers", index.layers[0], 0, 0}
                            : Range{"one of index_layers", index.layers[i], index.layers[i - 1] + int64_t{1},
                                    config.layers - 1});
  }
  if (!config.is_latent()) return;
  ranges.insert(ranges.end(), {{"num_key_value_heads", config.kv_heads, 1, 1},
                               {"key_bits", config.key_bits, latent::kRotatedBits, latent::kRotatedBits},
                               {"full_attention_interval", config.full_attention_period, 1, 1},
                               {"qk_norm", config.head_norms, 0, 0}});
}

uint32_t largest_head_size(const ModelConfig& config) {
  if (config.is_latent()) return config.index.count > 0 ? kBlockSize : 512;
  return config.arithmetic == Arithmetic::kNarrow ? kBlockSize : kHeadSizeLimit;
}

}  // namespace

Result<> check_supported(const ModelConfig& config) {
  constexpr uint32_t kMostHeads = 128;
  const uint32_t widest = config.is_whole_row() ? 32768 : 8192;
  const bool wide = config.arithmetic != Arithmetic::kNarrow;
  // The others mix whole blocks.
  const uint32_t unit = wide ? kBlockSize : kTile;
  const uint32_t most_heads =
      config.is_latent() ? kMostHeads : std::min(kMostHeads, widest / std::max(config.head_size, 1U));
  std::vector<Range> ranges = {
      {"num_hidden_layers", config.layers, 1, 256},
      {"num_experts", config.experts, 1, 1024},
      {"num_experts_per_tok", config.experts_per_token, 1, std::min(config.experts, 16U)},
      {"hidden_size", config.hidden, unit, widest, unit},
      {"moe_intermediate_size", config.expert_width, unit, widest, unit},
      {"head_dim", config.head_size, unit, largest_head_size(config), unit},
      {"num_key_value_heads", config.kv_heads, 1, most_heads},
      {"num_attention_heads", config.query_heads, config.kv_heads, most_heads, config.kv_heads},
      {"vocab_size", config.vocabulary, 2, wide ? 1U << 18 : 1U << 16},
      {"max_position_embeddings", config.context_limit, 2, kLongestContext},
      {"sliding_window", config.window, 1, kLongestContext},
      {"full_attention_interval", config.full_attention_period, 1, UINT32_MAX},
      {"eos_token_id", config.eos_token, 0, config.vocabulary - 1},
      {"rope_theta", config.rope_base, 2, 1'000'000'000},
      {"rms_norm_eps_units", config.norm_epsilon, config.is_whole_row() ? 1 : 256, 1U << 20},
  };
  for (const Token token : config.other_end_tokens)
    ranges.push_back({"eos_token_id", token, 0, config.vocabulary - 1});
  if (config.is_whole_row()) add_whole_row_ranges(config, widest, ranges);
  add_group_ranges(config, ranges);
  add_latent_ranges(config, ranges);
  for (const auto& [field, value, least, most, multiple] : ranges) {
    if (value >= least && value <= most && value % multiple == 0) continue;
    if (least == most) return fail(fmt::format("{} is {}, but must be {}", field, value, least));
    return fail(fmt::format("{} is {}, but must be {}from {} to {}", field, value,
                            multiple > 1 ? fmt::format("a multiple of {} ", multiple) : "", least, most));
  }
  return {};
}

TensorSpec MatrixSpec::weight() const {
  if (form == MatrixForm::kFourBits)
    return {name + ".nibbles", TensorType::kUint8, {outputs, inputs / 2}, group};
  return {name + ".weight", TensorType::kInt8, {outputs, inputs}, group};
}

TensorSpec MatrixSpec::scale() const {
  return {name + ".scale",
          form == MatrixForm::kByBlocks ? TensorType::kInt16 : TensorType::kInt32,
          {outputs},
          group};
}

TensorSpec compact_values_of(const MatrixSpec& embedding) {
  return {
      embedding.name + ".weight", TensorType::kInt16, {embedding.outputs, embedding.inputs}, embedding.group};
}

TensorSpec compact_exponents_of(const MatrixSpec& embedding) {
  return {embedding.name + ".exponent",
          TensorType::kUint8,
          {embedding.outputs, block_count(embedding.inputs)},
          embedding.group};
}

ExpertSpec expert_spec(const ModelConfig& config, uint32_t layer, uint32_t expert) {
  return expert_named(config, fmt::format("layers.{}.experts.{}", layer, expert),
                      fmt::format("layer-{:03}-experts-{:03}", layer, expert - expert % kExpertsPerGroup),
                      config.expert_width, config.expert_bits);
}

LayerSpec layer_spec(const ModelConfig& config, uint32_t layer) {
  const std::string prefix = fmt::format("layers.{}.", layer);
  const std::string group = fmt::format("layer-{:03}", layer);
  const LayerShape shape(config, layer);
  LayerSpec spec{.attention_norm = gains_named(config, prefix + "attention_norm", group, {config.hidden}),
                 .qkv = matrix_named(config, prefix + (config.is_latent() ? "latents" : "qkv"), group,
                                     shape.projected_outputs(), config.hidden),
                 .attention_output = matrix_named(config, prefix + "attention_output", group, config.hidden,
                                                  shape.attended_size()),
                 .expert_norm = gains_named(config, prefix + "expert_norm", group, {config.hidden})};
  if (config.head_norms)
    spec.head_norms = gains_named(config, prefix + "head_norms", group, {2, config.head_size});
  if (config.is_latent()) {
    spec.latent = latent_spec(config, layer, prefix, group);
  } else if (config.is_whole_row()) {
    spec.sinks = {prefix + "sinks", TensorType::kInt32, {config.query_heads}, group};
  }
  if (const uint32_t width = config.shared_width_in(layer))
    spec.shared = expert_named(config, prefix + "shared", group, width, 8);
  if (config.is_dense(layer)) return spec;
  spec.router = matrix_named(config, prefix + "router", group, config.experts, config.hidden);
  if (config.sigmoid_router)
    spec.preferences = {prefix + "router.preference", TensorType::kInt32, {config.experts}, group};
  return spec;
}

HeadSpec head_spec(const ModelConfig& config) {
  return {{"embedding", "head", config.vocabulary, config.hidden},
          gains_named(config, "final_norm", "head", {config.hidden}),
          matrix_named(config, "head", "head", config.vocabulary, config.hidden)};
}

std::vector<TensorSpec> model_tensors(const ModelConfig& config) {
  std::vector<TensorSpec> tensors;
  const auto add = [&tensors](std::initializer_list<MatrixSpec> matrices) {
    for (const MatrixSpec& matrix : matrices) {
      tensors.insert(tensors.end(), {matrix.weight(), matrix.scale()});
      if (matrix.form != MatrixForm::kByBlocks) tensors.push_back(matrix.bias());
      if (matrix.form == MatrixForm::kFourBits) tensors.push_back(matrix.factor());
    }
  };
  const auto add_vectors = [&tensors](std::initializer_list<std::optional<TensorSpec>> vectors) {
    for (const std::optional<TensorSpec>& vector : vectors) {
      if (vector) tensors.push_back(*vector);
    }
  };
  const HeadSpec head = head_spec(config);
  tensors.push_back(head.norm);
  if (config.is_whole_row()) {
    tensors.insert(tensors.end(), {compact_values_of(head.embedding), compact_exponents_of(head.embedding)});
  } else {
    add({head.embedding});
  }
  add({head.output});
  for (uint32_t layer = 0; layer < config.layers; ++layer) {
    const LayerSpec dense = layer_spec(config, layer);
    tensors.insert(tensors.end(), {dense.attention_norm, dense.expert_norm});
    add({dense.qkv, dense.attention_output});
    if (!config.is_dense(layer)) add({dense.router});
    add_vectors({dense.head_norms, dense.sinks, dense.preferences});
    if (const std::optional<LatentSpec>& latent = dense.latent) {
      add_vectors({latent->query_norm, latent->latent_norm, latent->index_norm, latent->index_bias});
      add({latent->queries, latent->fold, latent->unfold});
    }
    if (dense.shared) add({dense.shared->gate_up, dense.shared->down});
    for (uint32_t id = 0; id < dense.router.outputs; ++id) {
      const ExpertSpec expert = expert_spec(config, layer, id);
      add({expert.gate_up, expert.down});
    }
  }
  return tensors;
}

size_t tensor_bytes(const TensorSpec& tensor) {
  size_t bytes = tensor.type == TensorType::kInt32 ? 4 : tensor.type == TensorType::kInt16 ? 2 : 1;
  for (const uint32_t extent : tensor.shape) bytes *= extent;
  return bytes;
}

Result<> read_matrix(const TensorSource& source, const MatrixSpec& spec, Matrix& out) {
  const Ranges& ranges = source.config().ranges();
  out.factors.clear();
  out.codes = {};
  out.parity = 0;
  return read_values(source, spec.weight(), out.weights, out.parity)
      .and_then([&] {
        return read_within(source, spec.scale(), ranges.least_scale, ranges.scale_limit, out.scales,
                           out.parity);
      })
      .and_then([&] {
        return spec.form == MatrixForm::kByBlocks ? Result<>() : read_whole_row_parts(source, spec, out);
      });
}

Result<> read_vector(const TensorSource& source, const TensorSpec& spec, Vector& out) {
  const int32_t limit = source.config().ranges().gain_limit;
  out.parity = 0;
  return read_within(source, spec, -limit, limit, out.values, out.parity);
}

}  // namespace moehub
