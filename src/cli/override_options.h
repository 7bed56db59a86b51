#pragma once

#include <string>
#include <vector>

#include <CLI/CLI.hpp>

namespace moehub {

// --set and its shorthands, which add to `overrides` for apply_overrides(). It must outlive the parsing.
inline void add_override_options(CLI::App& app, std::vector<std::string>& overrides) {
  const auto add = [&](const char* flag, const std::string& prefix, const char* help) {
    return app.add_option_function<std::vector<std::string>>(
        flag,
        [&overrides, prefix](const auto& values) {
          for (const std::string& value : values) overrides.push_back(prefix + value);
        },
        help);
  };
  add("--rtt-ms", "rtt_ms=", "Added to every round trip between nodes [0]")->type_name("FLOAT");
  add("--layout", "layout=", "auto, per-layer, spans or mixed [auto]");
  add("--worker-memory", "workers.memory=", "For each worker's weights and caches [4GiB]");
  add("--set", "", "Any key of the cluster file: retention_s=5, workers.threads=2, w0.memory=1GiB")
      ->type_name("KEY=VALUE");
}

}  // namespace moehub
