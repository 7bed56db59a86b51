#include "base/probe.h"

#include <mutex>

namespace moehub {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string, std::atomic<uint64_t>> counters;
};

Registry& registry() {
  static Registry instance;
  return instance;
}

}  // namespace

std::atomic<uint64_t>& probe_counter(const char* name) {
  const std::lock_guard lock(registry().mutex);
  return registry().counters[name];
}

std::map<std::string, uint64_t> probe_counts() {
  const std::lock_guard lock(registry().mutex);
  return {registry().counters.begin(), registry().counters.end()};
}

}  // namespace moehub
