#include "admin/batch_run.h"
#include "cli/command.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

CommandAction declare(CLI::App& app) {
  const auto address = add_cluster_options(app);
  const auto options = std::make_shared<BatchOptions>();
  app.add_option("input", options->input, "Requests in OpenAI's batch format, one a line")->required();
  app.add_option("--out", options->output, "Gets a line for each answer; if it exists, the batch goes on")
      ->required();
  app.add_option("--streams", options->streams,
                 "Answers under way at once, with each choice of a list as one [512]")
      ->check(CLI::Range(1, 10'000).description(""));
  app.add_option("--patience", options->patience_s,
                 "Stop at an error after this many seconds with no answer [3600]");
  app.add_flag("--quiet", options->quiet, "Show no progress");
  return [=] {
    return ClusterClient::connect(*address)
        .and_then(&ClusterClient::target)
        .and_then([&](const Target& target) { return run_batch(target, *options); });
  };
}

const Command kBatch("batch", "Run a file of requests on spare capacity, and go on where it stopped",
                     declare);

}  // namespace
}  // namespace moehub
