#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/clock.h"
#include "cli/command.h"
#include "model/model_folder.h"
#include "model/presets.h"

namespace moehub {
namespace {

struct SynthOptions {
  std::string preset;
  std::string out;
  uint64_t seed = 0;
  bool no_weights = false;
};

Result<> synthesize(const SynthOptions& options) {
  const SystemClock clock;
  Micros next_report = clock.now() + kSecond;
  const auto report = [&](uint64_t done, uint64_t total) {
    if (clock.now() < next_report) return;
    next_report = clock.now() + kSecond;
    fmt::print(stderr, "writing weights: {} of {} MB ({}%)\n", done / 1'000'000, total / 1'000'000,
               100 * done / total);
  };
  return find_preset(options.preset, options.seed)
      .and_then([&](const ModelConfig& config) {
        return write_model(config, options.out, {!options.no_weights, report});
      })
      .and_then([&] { return open_model(options.out); })
      .map([&](const ModelFolder& model) {
        fmt::print("wrote {} to {}, fingerprint {:016x}\n", model.config.name, options.out,
                   model.fingerprint);
      });
}

CommandAction declare(CLI::App& app) {
  const auto options = std::make_shared<SynthOptions>();
  app.add_option("--preset", options->preset, "The model's shape")
      ->required()
      ->check(CLI::IsMember(preset_names()));
  app.add_option("--out", options->out, "The folder to write")->required();
  app.add_option("--seed", options->seed, "Chooses the weights")->capture_default_str();
  app.add_flag("--no-weights", options->no_weights, "Write no weight files: each node computes its own part");
  return [options] { return synthesize(*options); };
}

const Command kSynth("synth", "Write a synthetic model folder", declare);

}  // namespace
}  // namespace moehub
