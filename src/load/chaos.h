#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace moehub {

// The command line of `moehub chaos`; docs/reference/bench.md explains each.
struct ChaosOptions {
  std::filesystem::path dir;
  std::vector<std::string> up_arguments;
  std::filesystem::path other_program;
  uint64_t seed = 0;
  uint32_t faults = 50;
  std::vector<std::string> only;
  uint32_t users = 400;
  uint32_t prompt_tokens = 150;
  uint32_t max_tokens = 600;
  uint64_t distinct = 2000;
  uint32_t patience_s = 120;
  std::filesystem::path history;
};

std::vector<std::string> chaos_fault_names();

// Prints each fault and a summary. Fails on a broken promise, a failed stream, a node that dies by itself or
// a cluster that does not recover, and then keeps the folder with its logs and history.
Result<> run_chaos(const ChaosOptions& options);

}  // namespace moehub
