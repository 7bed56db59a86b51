#include "admin/preflight.h"

#include <array>
#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "admin/text_table.h"
#include "cli/command.h"

namespace moehub {
namespace {

struct PreflightArguments {
  std::string config;
  std::string name;
  uint32_t wait_s = 30;
};

Result<> show_findings(const std::vector<Finding>& findings) {
  constexpr std::array kLevels{"ok", "warning", "FAILED"};
  std::vector<TableRow> rows;
  rows.reserve(findings.size());
  for (const auto& [level, topic, detail] : findings)
    rows.push_back({kLevels[static_cast<int>(level)], topic, detail});
  fmt::print("{}", format_table(rows));
  const auto failures = std::ranges::count(findings, Finding::Level::kFailure, &Finding::level);
  if (failures > 0) return fail(fmt::format("{} of {} checks failed", failures, findings.size()));
  return {};
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<PreflightArguments>();
  app.add_option("--config", arguments->config, "The cluster file")->envname("MOEHUB_CONFIG")->required();
  app.add_option("--name", arguments->name, "The node that this machine is about to run")->required();
  app.add_option("--wait", arguments->wait_s, "Seconds to wait for peers; 0 checks only this machine")
      ->capture_default_str();
  app.footer("A peer answers if its node is running, or its own preflight: start them all together.");
  return [=] {
    return run_preflight(arguments->config, arguments->name, arguments->wait_s * kSecond)
        .and_then(show_findings);
  };
}

const Command kPreflight("preflight", "Check a machine and its links before its node starts", declare);

}  // namespace
}  // namespace moehub
