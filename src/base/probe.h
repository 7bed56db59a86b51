#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace moehub {

// The counter with this name; it lives as long as the process. Thread-safe.
std::atomic<uint64_t>& probe_counter(const char* name);
std::map<std::string, uint64_t> probe_counts();

}  // namespace moehub

// Counts a rare path, so that the simulator can prove that it ran and an operator can see how often.
#define MOEHUB_PROBE(name)                                \
  do {                                                    \
    static auto& counter = ::moehub::probe_counter(name); \
    counter.fetch_add(1, std::memory_order_relaxed);      \
  } while (false)
