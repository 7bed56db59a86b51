#include "node/local/children.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <cstring>
#include <thread>

#include <fmt/core.h>

#include "base/descriptor.h"
#include "base/files.h"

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
  const Descriptor output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!output) return fail_to("write", log);
  std::vector<char*> words(argv.size() + 1);
  for (size_t i = 0; i < argv.size(); ++i) words[i] = const_cast<char*>(argv[i].c_str());

  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return fail(fmt::format("cannot start {}: {}", name, std::strerror(errno)));
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(output.get(), STDOUT_FILENO);
    dup2(output.get(), STDERR_FILENO);
    if (getppid() == parent) execv(words[0], words.data());
    _exit(127);
  }
  running_[pid] = name;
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
