#include "node/node.h"

#include <memory>

#include <CLI/CLI.hpp>

#include "cli/command.h"

namespace moehub {
namespace {

CommandAction declare(CLI::App& app) {
  const auto config = std::make_shared<std::string>();
  const auto name = std::make_shared<std::string>();
  const auto cores = std::make_shared<NodeCores>();
  app.add_option("--config", *config, "The cluster file")->required();
  app.add_option("--name", *name, "Which of its nodes to run")->required();
  app.add_option("--cores", cores->own,
                 "Run only on these, such as 2,3. A worker keeps the first for its lane")
      ->delimiter(',');
  app.add_option("--span-cores", cores->spans,
                 "With one_busy_copy: cores for a worker's threads, the first span's and then the next's")
      ->delimiter(',');
  app.footer("SIGTERM drains the node and then stops it, SIGINT stops it at once, SIGHUP rereads the file.");
  return [=] { return run_node(*config, *name, *cores); };
}

const Command kNode("node", "Run one coordinator or worker", declare);

}  // namespace
}  // namespace moehub
