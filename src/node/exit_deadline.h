#pragma once

#include <future>
#include <thread>

namespace moehub {

// Once started, ends the process with success unless it is destroyed within a few seconds. It is for a
// process that has nothing left to save, since a thread in a call to a hung disk cannot be joined.
class ExitDeadline {
 public:
  ExitDeadline() = default;
  ExitDeadline(const ExitDeadline&) = delete;
  ExitDeadline& operator=(const ExitDeadline&) = delete;
  ~ExitDeadline() { met_.set_value(); }

  void start();

 private:
  std::promise<void> met_;
  std::jthread watcher_;
};

}  // namespace moehub
