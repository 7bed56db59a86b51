#include "load/fault_schedule.h"

#include <csignal>
#include <map>
#include <random>
#include <regex>

#include <fmt/format.h>

#include "load/run_clock.h"

namespace moehub {

FaultSchedule::~FaultSchedule() {
  for (size_t i = 0; i < inflicted_; ++i) faults_[i].node->process.signal(SIGCONT);
}

Result<> FaultSchedule::add(const std::string& text) {
  static const std::regex shape(R"((\d{1,6}(?:\.\d{1,6})?):(kill|freeze|wake|restart|term):(.{1,100}))");
  std::smatch parts;
  if (!std::regex_match(text, parts, shape)) {
    return fail(fmt::format("--fault '{}' is not SECOND:kill|freeze|wake|restart|term:NODE", text));
  }
  return nodes_.find(parts[3]).map([&](LocalNode* node) {
    const Fault fault{from_seconds(std::stod(parts[1])), parts[2], node};
    faults_.insert(std::ranges::upper_bound(faults_, fault.at, {}, &Fault::at), fault);
  });
}

Result<> FaultSchedule::inflict_due(Micros elapsed, LoadRun& run) {
  static const std::map<std::string, int> signals = {
      {"kill", SIGKILL}, {"freeze", SIGSTOP}, {"wake", SIGCONT}, {"term", SIGTERM}};
  while (inflicted_ < faults_.size() && faults_[inflicted_].at <= elapsed) {
    const Fault& fault = faults_[inflicted_++];
    LocalNode& node = *fault.node;
    run.note_fault({fmt::format("{} {}", fault.action, node.name), run_time(), node.endpoint});
    if (fault.action == "restart") {
      if (Result<> restarted = nodes_.restart(node); !restarted) return restarted;
    } else if (node.process.alive()) {
      node.process.signal(signals.at(fault.action));
    } else {
      return fail(fmt::format("cannot {} {}: it is not running", fault.action, node.name));
    }
  }
  return {};
}

std::jthread slow_down(ProcessHandle process, uint64_t seed) {
  return std::jthread([process = std::move(process), seed](const std::stop_token& stop) {
    constexpr Micros kFreeze = 5 * kMillisecond;
    std::mt19937_64 random(seed);
    std::exponential_distribution running_time(1.0 / (9 * kFreeze));
    while (!stop.stop_requested()) {
      process.signal(SIGSTOP);
      sleep_for(kFreeze);
      process.signal(SIGCONT);
      sleep_for(static_cast<Micros>(running_time(random)));
    }
  });
}

}  // namespace moehub
