#include <sys/prctl.h>

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <map>
#include <string_view>

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include "base/files.h"
#include "base/version.h"
#include "cli/command.h"
#include "streams/store/rocks_store.h"

namespace moehub {
namespace {

struct Entry {
  const char* summary;
  CommandAction (*declare)(CLI::App&);
};

std::map<std::string_view, Entry>& commands() {
  static std::map<std::string_view, Entry> by_name;
  return by_name;
}

int run(int argc, char** argv) {
  // Scripts read the standard output.
  spdlog::default_logger()->sinks() = {std::make_shared<spdlog::sinks::stderr_sink_mt>()};
  CLI::App app("Streams answers from a mixture-of-experts model spread over many machines.", "moehub");
  app.set_version_flag("--version", "moehub " + std::string(moehub::program_version()));
  app.require_subcommand(1);
  std::map<const CLI::App*, CommandAction> actions;
  for (const auto& [name, entry] : commands()) {
    CLI::App* subcommand = app.add_subcommand(std::string(name), entry.summary);
    actions[subcommand] = entry.declare(*subcommand);
  }
  CLI11_PARSE(app, argc, argv);
  Result<> result = actions.at(app.get_subcommands().front())();
  if (result && std::fflush(stdout) != 0) result = fail_to("write", "the output");
  if (!result) std::fprintf(stderr, "moehub: %s\n", result.error().message.c_str());
  return result ? 0 : 1;
}

}  // namespace

Command::Command(const char* name, const char* summary, CommandAction (*declare)(CLI::App&)) noexcept {
  commands()[name] = {summary, declare};
}

}  // namespace moehub

int main(int argc, char** argv) {
  // A dump would hold prompts and secrets, and a limit of 0 does not stop one that is piped to a collector.
  // Allow dumps only to debug a crash. See journal/real-machines.md.
  if (std::getenv("MOEHUB_ALLOW_CORE_DUMPS") == nullptr) prctl(PR_SET_DUMPABLE, 0);
  moehub::run_store_job_if_asked(argc, argv);
  try {
    return moehub::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "moehub: %s\n", error.what());
    return 1;
  }
}
