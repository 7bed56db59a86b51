#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "load/figures.h"
#include "load/server_figures.h"

namespace moehub {

struct BenchReport {
  std::string model_id;
  Figures figures;
  ServerFigures server;
  double generator_cores = 0;           // that the load generators themselves used
  uint64_t computed_prompt_tokens = 0;  // by the whole cluster in the whole run; 0 if that is not known
};

std::string report_table(const BenchReport& report);
// One line; docs/reference/bench.md lists the fields.
std::string report_json(const BenchReport& report);
// Adds up the reports of generators that ran at the same time.
Result<BenchReport> merge_reports(const std::vector<std::filesystem::path>& files);

}  // namespace moehub
