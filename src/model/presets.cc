#include "model/presets.h"

#include <array>

#include <fmt/format.h>

#include "model/tensors.h"

namespace moehub {
namespace {

std::array<ModelConfig, 6> presets() {
  // name, layers, experts, top-k, hidden, expert width, query heads, KV heads, head size, vocabulary,
  // context, window
  return {{
      {"tiny", 8, 16, 2, 32, 32, 2, 1, 16, 4096},
      {"fernhollow", 48, 128, 4, 64, 32, 4, 1, 16, 4096},
      {"medium", 48, 128, 4, 256, 128, 4, 1, 64, 4096},
      {"scale", 48, 128, 4, 640, 640, 8, 1, 64, 50272, 32768, 32},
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

Result<ModelConfig> with_four_bit_experts(ModelConfig preset) {
  const Rope rope(Arithmetic::kWide, preset.head_size, preset.rope_base);
  preset.arithmetic = Arithmetic::kWholeRow;
  preset.rope_turns.assign(rope.turns().begin(), rope.turns().end());
  preset.shared_width = preset.shared_expert ? preset.expert_width : 0;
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
