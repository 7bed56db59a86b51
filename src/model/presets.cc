#include "model/presets.h"

#include <array>

#include <fmt/format.h>

#include "kernels/latent.h"
#include "model/tensors.h"

namespace moehub {
namespace {

void adopt_version_4(ModelConfig& preset) {
  const Rope rope(Arithmetic::kWide, preset.head_size, preset.rope_base);
  preset.arithmetic = Arithmetic::kWholeRow;
  preset.rope_turns.assign(rope.turns().begin(), rope.turns().end());
  preset.shared_width = preset.shared_expert ? preset.expert_width : 0;
}

// Each layer is about a sixteenth of GLM-5.2's, with heads of the real size.
ModelConfig latent_preset() {
  ModelConfig preset = with_latent_attention({"latent", 14, 256, 8, 1536, 512, 16, 1, 64, 16384},
                                             {.query = 512, .cached = 512, .plain_key = 192, .value = 256},
                                             {.heads = 8, .count = 512, .layers = {0, 2, 6, 10}});
  preset.dense_layers = 1;
  preset.dense_width = 3072;
  return preset;
}

std::array<ModelConfig, 7> presets() {
  // name, layers, experts, top-k, hidden, expert width, query heads, KV heads, head size, vocabulary,
  // context, window
  return {{
      {"tiny", 8, 16, 2, 32, 32, 2, 1, 16, 4096},
      {"fernhollow", 48, 128, 4, 64, 32, 4, 1, 16, 4096},
      {"medium", 48, 128, 4, 256, 128, 4, 1, 64, 4096},
      {"scale", 48, 128, 4, 640, 640, 8, 1, 64, 50272, 32768, 32},
      latent_preset(),
      {"slice", 48, 16, 4, 2560, 2560, 32, 4, 64, 25136},
      {"full", 48, 128, 4, 2560, 2560, 32, 4, 64, 4096},
  }};
}

}  // namespace

std::vector<std::string> preset_names() {
  std::vector<std::string> names;
  for (const ModelConfig& preset : presets()) names.push_back(preset.name);
  return names;
}

Result<ModelConfig> find_preset(std::string_view name, uint64_t seed, uint32_t expert_bits) {
  for (ModelConfig& preset : presets()) {
    if (preset.name != name) continue;
    preset.seed = seed;
    return expert_bits == 4 ? with_four_bit_experts(preset) : preset;
  }
  return fail(
      fmt::format("there is no preset \"{}\"; choose from {}", name, fmt::join(preset_names(), ", ")));
}

ModelConfig with_latent_attention(ModelConfig preset, LatentSizes sizes, Index index) {
  adopt_version_4(preset);
  preset.kv_heads = preset.full_attention_period = 1;
  preset.window = preset.context_limit;
  preset.key_bits = latent::kRotatedBits;
  preset.sigmoid_router = true;
  preset.latent = sizes;
  preset.index = std::move(index);
  return preset;
}

Result<ModelConfig> with_four_bit_experts(ModelConfig preset) {
  adopt_version_4(preset);
  preset.expert_bits = 4;
  preset.expert_codes.assign(kMxfp4Codes.begin(), kMxfp4Codes.end());
  preset.expert_outliers = outliers_for(preset.hidden);
  if (const Result<> supported = check_supported(preset); !supported) {
    return fail(fmt::format("{} cannot have 4-bit experts, as medium and full can: {}", preset.name,
                            supported.error().message));
  }
  return preset;
}

}  // namespace moehub
