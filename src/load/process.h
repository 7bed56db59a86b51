#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/descriptor.h"
#include "base/result.h"

namespace moehub {

// A handle on one process, which never reaches another that reuses its id. Dropping it leaves the process be.
class ProcessHandle {
 public:
  ProcessHandle() = default;

  // Starts it in a session of its own, with its output added to `log`.
  static Result<ProcessHandle> spawn(const std::vector<std::string>& argv, const std::filesystem::path& log);
  // Not alive unless `pid` is running with these arguments.
  static ProcessHandle find(pid_t pid, const std::vector<std::string>& argv);

  pid_t pid() const { return pid_; }
  bool alive() const { return !wait(0); }
  void signal(int number) const;
  // True once it has ended, with all its threads.
  bool wait(Micros timeout) const;

 private:
  explicit ProcessHandle(pid_t pid);

  pid_t pid_ = 0;
  Descriptor descriptor_;
};

// From the first call on, SIGINT and SIGTERM only make this true, so that frozen nodes can be woken.
bool interrupted();

}  // namespace moehub
