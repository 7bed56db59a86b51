#pragma once

#include <filesystem>

#include "load/target.h"

namespace moehub {

struct BatchOptions {
  std::filesystem::path input;
  std::filesystem::path output;
  uint32_t streams = 512;
  uint32_t patience_s = 3600;
  bool quiet = false;
};

// Sends each request that has no line in the output yet, until it has one. Fails if any line is a refusal.
Result<> run_batch(const Target& target, const BatchOptions& options);

}  // namespace moehub
