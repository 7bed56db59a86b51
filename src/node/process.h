#pragma once

// What a long-running process sets up once.

#include <csignal>
#include <filesystem>
#include <string>

#include "base/clock.h"
#include "base/descriptor.h"
#include "base/result.h"

namespace moehub {

// Creates the folder if need be, and makes it readable only by its owner.
Result<> make_private_folder(const std::filesystem::path& folder);

// The same, and holds it against other processes while the result
// lives. Waits briefly for a holder that has just been killed.
Result<Descriptor> lock_folder(const std::filesystem::path& folder);

// Turns signals into values. Make it before any thread, which then inherits the mask.
class Signals {
 public:
  explicit Signals(std::initializer_list<int> signals);
  // The next signal, or 0 after the timeout.
  int wait(Micros timeout) const;

 private:
  sigset_t set_{};
};

// While it lives, logging only queues the line, and drops the oldest when stderr cannot keep up.
class BackgroundLog {
 public:
  explicit BackgroundLog(const std::string& name);
  BackgroundLog(const BackgroundLog&) = delete;
  BackgroundLog& operator=(const BackgroundLog&) = delete;
  ~BackgroundLog();
};

}  // namespace moehub
