#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "load/load_run.h"
#include "load/report.h"

namespace moehub {

// The command line of `moehub bench`; docs/reference/bench.md explains each.
struct BenchOptions {
  std::filesystem::path dir;
  bool through_gateway = false;
  std::vector<std::string> urls;
  std::vector<std::string> api_keys;
  std::filesystem::path model;
  std::filesystem::path ca_file;
  Micros frozen_after = Target().frozen_after;

  TrafficMix traffic;
  std::filesystem::path workload;
  ClientOptions clients{.threads = 0};
  std::optional<Micros> duration;
  std::optional<Micros> ramp;
  Micros warm_up = 3 * kSecond;
  std::optional<Micros> measure_at;

  std::optional<size_t> check;
  std::filesystem::path history;
  std::vector<std::string> faults;
  std::string slow_worker;
  bool progress = true;
};

// Failed streams and violations are in the report; an error means that there is none.
Result<BenchReport> run_bench(BenchOptions options);

}  // namespace moehub
