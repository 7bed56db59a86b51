#include "node/exit_deadline.h"

#include <cstdlib>

#include <spdlog/spdlog.h>

namespace moehub {
namespace {

constexpr std::chrono::seconds kPatience(4);
constexpr std::chrono::seconds kTimeToLog(1);

}  // namespace

void ExitDeadline::start() {
  watcher_ = std::jthread([met = met_.get_future()] {
    if (met.wait_for(kPatience) == std::future_status::ready) return;
    spdlog::warn("exiting without a thread that does not stop; a disk may be hung");
    if (met.wait_for(kTimeToLog) != std::future_status::ready) std::_Exit(EXIT_SUCCESS);
  });
}

}  // namespace moehub
