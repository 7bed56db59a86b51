#include "load/process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <system_error>

#include <fmt/format.h>

namespace moehub {
namespace {

std::atomic<bool> signal_caught = false;

}  // namespace

ProcessHandle::ProcessHandle(pid_t pid)
    : pid_(pid), descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

Result<ProcessHandle> ProcessHandle::spawn(const std::vector<std::string>& argv,
                                           const std::filesystem::path& log) {
  std::vector<char*> pointers(argv.size() + 1);
  for (size_t i = 0; i < argv.size(); ++i) pointers[i] = const_cast<char*>(argv[i].c_str());
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, pointers[0], &files, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0)
    return fail(fmt::format("starting {}: {}", argv[0], std::generic_category().message(error)));
  return ProcessHandle(pid);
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
