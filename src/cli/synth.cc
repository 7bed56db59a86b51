#include <memory>

#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/model_writing.h"
#include "model/presets.h"

namespace moehub {
namespace {

struct SynthOptions {
  std::string preset;
  std::string out;
  uint64_t seed = 0;
  uint32_t expert_bits = 8;
  bool no_weights = false;
};

Result<> synthesize(const SynthOptions& options) {
  return find_preset(options.preset, options.seed, options.expert_bits)
      .and_then([&](const ModelConfig& config) {
        return write_model(config, options.out, {!options.no_weights, progress_printer()});
      })
      .and_then([&] { return print_written(options.out); });
}

CommandAction declare(CLI::App& app) {
  const auto options = std::make_shared<SynthOptions>();
  app.add_option("--preset", options->preset, "The model's shape")
      ->required()
      ->check(CLI::IsMember(preset_names()));
  app.add_option("--out", options->out, "The folder to write")->required();
  app.add_option("--seed", options->seed, "Chooses the weights")->capture_default_str();
  // Off by default: 4 halves the experts' memory, but is another model, with other answers.
  // Turn it on when memory or its bandwidth is what is short. See journal/arithmetic-4.md.
  app.add_option("--expert-bits", options->expert_bits, "4 halves the experts' memory")
      ->check(CLI::IsMember({4, 8}))
      ->capture_default_str();
  // Saves writing and copying up to 122 GB. Off, since nodes then read no files, as a trained model's do.
  // Turn it on for the large presets. See journal/model-folder.md.
  app.add_flag("--no-weights", options->no_weights, "Write no weight files: each node computes its own part");
  return [options] { return synthesize(*options); };
}

const Command kSynth("synth", "Write a synthetic model folder", declare);

}  // namespace
}  // namespace moehub
