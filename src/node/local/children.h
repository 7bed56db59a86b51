#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace moehub {

// Processes that end with this object, and with this process however it dies. For the main thread only.
class Children {
 public:
  struct Ending {
    std::string name;
    std::string how;
  };

  Children() = default;
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  // Interrupts them all, and kills any that have not ended after a few seconds.
  ~Children();

  // Its output is appended to `log`.
  Result<pid_t> start(const std::string& name, const std::vector<std::string>& argv,
                      const std::filesystem::path& log);
  // Those that have ended since the last call.
  std::vector<Ending> reap();

 private:
  std::map<pid_t, std::string> running_;
};

}  // namespace moehub
