#include "node/local/children.h"

#include <sys/wait.h>

#include <csignal>
#include <thread>

#include <fmt/core.h>

#include "base/spawn.h"

namespace moehub {

Children::~Children() {
  using namespace std::chrono_literals;
  for (const auto& [pid, name] : running_) {
    kill(pid, SIGINT);
    kill(pid, SIGCONT);
  }
  const auto deadline = std::chrono::steady_clock::now() + 8s;
  while (reap(), !running_.empty() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(2ms);
  for (const auto& [pid, name] : running_) kill(pid, SIGKILL);
  for (const auto& [pid, name] : running_) waitpid(pid, nullptr, 0);
}

Result<pid_t> Children::start(const std::string& name, const std::vector<std::string>& argv,
                              const std::filesystem::path& log) {
  const Result<pid_t> pid = spawn_process(argv, log, ChildLifetime::kEndsWithCaller);
  if (pid) running_[*pid] = name;
  return pid;
}

std::vector<Children::Ending> Children::reap() {
  std::vector<Ending> endings;
  int status = 0;
  for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    const auto child = running_.extract(pid);
    if (!child) continue;
    endings.push_back({child.mapped(), WIFSIGNALED(status)
                                           ? fmt::format("was ended by signal {}", WTERMSIG(status))
                                           : fmt::format("exited with code {}", WEXITSTATUS(status))});
  }
  return endings;
}

}  // namespace moehub
