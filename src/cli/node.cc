#include "node/node.h"

#include <memory>
#include <vector>

#include <CLI/CLI.hpp>

#include "cli/command.h"

namespace moehub {
namespace {

CommandAction declare(CLI::App& app) {
  const auto config = std::make_shared<std::string>();
  const auto name = std::make_shared<std::string>();
  const auto cores = std::make_shared<std::vector<unsigned>>();
  const auto span_cores = std::make_shared<std::vector<unsigned>>();
  app.add_option("--config", *config, "The cluster file")->required();
  app.add_option("--name", *name, "Which of its nodes to run")->required();
  // Gains about a quarter where many small nodes share a machine. Off, since a node with its own machine
  // gains nothing. `moehub up` turns it on. See journal/cores.md.
  app.add_option("--cores", *cores, "Run only on these, such as 2,3. A worker keeps the first for its lane")
      ->delimiter(',');
  // Older command lines list a worker's compute cores apart from its lane's. The empty group hides it.
  app.add_option("--span-cores", *span_cores)->delimiter(',')->group("");
  app.footer("SIGTERM drains the node and then stops it, SIGINT stops it at once, SIGHUP rereads the file.");
  return [=] {
    cores->insert(cores->end(), span_cores->begin(), span_cores->end());
    return run_node(*config, *name, *cores);
  };
}

const Command kNode("node", "Run one coordinator or worker", declare);

}  // namespace
}  // namespace moehub
