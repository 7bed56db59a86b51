#include "load/process.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include <fmt/format.h>

#include "base/spawn.h"

namespace moehub {
namespace {

std::atomic<bool> signal_caught = false;

}  // namespace

ProcessHandle::ProcessHandle(pid_t pid)
    : pid_(pid), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

Result<ProcessHandle> ProcessHandle::spawn(const std::vector<std::string>& argv,
                                           const std::filesystem::path& log) {
  return spawn_process(argv, log, ChildLifetime::kOwnSession).map([](pid_t pid) {
    return ProcessHandle(pid);
  });
}

ProcessHandle ProcessHandle::find(pid_t pid, const std::vector<std::string>& argv) {
  ProcessHandle process(pid);
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", pid));
  std::vector<std::string> running;
  for (std::string argument; std::getline(command_line, argument, '\0');) running.push_back(argument);
  return running == argv ? std::move(process) : ProcessHandle();
}

void ProcessHandle::signal(int number) const {
  syscall(SYS_pidfd_send_signal, descriptor_.get(), number, nullptr, 0);
}

bool ProcessHandle::wait(Micros timeout) const {
  if (!descriptor_) return true;
  pollfd ended{.fd = descriptor_.get(), .events = POLLIN};
  if (poll(&ended, 1, static_cast<int>(timeout / kMillisecond)) <= 0) return false;
  siginfo_t reaped;
  waitid(P_PIDFD, descriptor_.get(), &reaped, WEXITED | WNOHANG);
  return true;
}

bool interrupted() {
  [[maybe_unused]] static const bool installed = [] {
    // A second signal ends the program in the usual way.
    struct sigaction action{};
    action.sa_handler = [](int) { signal_caught = true; };
    action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
    return sigaction(SIGINT, &action, nullptr) == 0 && sigaction(SIGTERM, &action, nullptr) == 0;
  }();
  return signal_caught;
}

}  // namespace moehub
