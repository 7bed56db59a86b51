#pragma once

// What the commands that write a model folder print.

#include <string>

#include <fmt/core.h>

#include "base/clock.h"
#include "model/model_folder.h"

namespace moehub {

// Passes on one report of progress a second.
auto once_a_second(auto print) {
  return [print, next_report = SystemClock().now() + kSecond](uint64_t done, uint64_t total) mutable {
    const Micros now = SystemClock().now();
    if (now < next_report) return;
    next_report = now + kSecond;
    print(done, total);
  };
}

inline auto progress_printer() {
  return once_a_second([](uint64_t done, uint64_t total) {
    fmt::print(stderr, "writing weights: {} of {} MB ({}%)\n", done / 1'000'000, total / 1'000'000,
               100 * done / total);
  });
}

inline Result<> print_written(const std::string& dir) {
  return open_model(dir).map([&](const ModelFolder& model) {
    fmt::print("wrote {} to {}, fingerprint {:016x}\n", model.config.name, dir, model.fingerprint);
  });
}

}  // namespace moehub
