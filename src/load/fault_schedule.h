#pragma once

// The faults whose cost `moehub bench` measures.

#include <string>
#include <thread>
#include <vector>

#include "load/load_run.h"
#include "load/local_nodes.h"

namespace moehub {

// Faults at set times after measuring begins. Whatever is frozen at the end is woken.
class FaultSchedule {
 public:
  explicit FaultSchedule(LocalNodes& nodes) : nodes_(nodes) {}
  FaultSchedule(const FaultSchedule&) = delete;
  ~FaultSchedule();

  // "SECOND:ACTION:NODE", where the action is kill, freeze, wake, restart or term.
  Result<> add(const std::string& text);
  Result<> inflict_due(Micros elapsed, LoadRun& run);
  Micros last_at() const { return faults_.empty() ? 0 : faults_.back().at; }

 private:
  struct Fault {
    Micros at = 0;
    std::string action;
    LocalNode* node = nullptr;
  };

  LocalNodes& nodes_;
  std::vector<Fault> faults_;
  size_t inflicted_ = 0;
};

// Until the thread is dropped, freezes the process for 5 ms at random moments, a tenth of the time.
std::jthread slow_down(ProcessHandle process, uint64_t seed);

}  // namespace moehub
