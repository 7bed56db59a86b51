#include "load/chaos.h"

#include <map>
#include <memory>
#include <random>

#include <CLI/CLI.hpp>

#include "cli/command.h"

namespace moehub {
namespace {

struct ChaosArguments {
  ChaosOptions options;
  std::map<std::string, std::string> up_flags = {
      {"--preset", "tiny"}, {"--workers", "6"}, {"--coordinators", "3"}, {"--groups", "1"},
      {"--layout", "auto"}, {"--rtt-ms", "2"},  {"--sites", ""},         {"--racks", ""}};
  std::string model;
  std::vector<std::string> settings;
};

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<ChaosArguments>();
  ChaosOptions& options = arguments->options;
  const CLI::Validator count = CLI::Range(1, 1'000'000).description("");
  options.seed = std::random_device()();
  app.add_option("--seed", options.seed, "Repeats the faults and requests, though not their timing [fresh]");
  app.add_option("--dir", options.dir, "An empty folder for the cluster and its logs [a temporary one]");
  app.add_option("--history", options.history, "Write the history here, for `moehub check`");
  app.add_option("--other-program", options.other_program,
                 "The release before this one, from which every node rolls, and back while it may")
      ->check(CLI::ExistingFile);
  app.add_option("--only", options.only, "Only these kinds of fault")
      ->delimiter(',')
      ->check(CLI::IsMember(chaos_fault_names()));
  app.option_defaults()->always_capture_default();
  app.add_option("--faults", options.faults, "How many")->check(count);
  app.add_option("--users", options.users, "Streams at once")->check(count);
  app.add_option("--prompt-tokens", options.prompt_tokens)->check(count);
  app.add_option("--max-tokens", options.max_tokens)->check(count);
  app.add_option("--distinct", options.distinct,
                 "Different requests, which bounds the checking; 0 for no bound");
  app.add_option("--patience", options.patience_s, "Seconds that a recovery may take")
      ->check(CLI::Range(40, 86'400));
  for (auto& [flag, value] : arguments->up_flags) app.add_option(flag, value, "As for `moehub up`");
  app.add_option("--model", arguments->model, "As for `moehub up`")->excludes("--preset");
  app.add_option("--set", arguments->settings, "As for `moehub up`")->default_str("");
  return [arguments] {
    std::vector<std::string>& up = arguments->options.up_arguments;
    if (!arguments->model.empty()) {
      arguments->up_flags.erase("--preset");
      arguments->up_flags["--model"] = arguments->model;
    }
    for (const auto& [flag, value] : arguments->up_flags) {
      if (!value.empty()) up.insert(up.end(), {flag, value});
    }
    for (const std::string& setting : arguments->settings) up.insert(up.end(), {"--set", setting});
    return run_chaos(arguments->options);
  };
}

const Command kChaos("chaos",
                     "Starts a local cluster, inflicts faults on it under load and checks the promises",
                     declare);

}  // namespace
}  // namespace moehub
