#pragma once

namespace moehub {
[[noreturn]] void check_failed(const char* condition, const char* file, int line);
}

// Guards one of our own invariants, in release builds too.
#define MOEHUB_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void(0) : ::moehub::check_failed(#condition, __FILE__, __LINE__))
