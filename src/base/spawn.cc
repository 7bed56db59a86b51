#include "base/spawn.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "base/descriptor.h"
#include "base/files.h"

namespace moehub {

Result<pid_t> spawn_process(const std::vector<std::string>& argv, const std::filesystem::path& log,
                            ChildLifetime lifetime) {
  const Descriptor output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!output) return fail_to("write", log);
  return spawn_process(argv, output.get(), output.get(), lifetime);
}

Result<pid_t> spawn_process(const std::vector<std::string>& argv, int output, int errors,
                            ChildLifetime lifetime, int input) {
  const Descriptor nothing(open("/dev/null", O_RDONLY | O_CLOEXEC));
  std::vector<char*> words(argv.size() + 1);
  for (size_t i = 0; i < argv.size(); ++i) words[i] = const_cast<char*>(argv[i].c_str());

  // posix_spawn cannot tie a child to its parent, and fork would stall the threads of a running benchmark.
  // NOLINTBEGIN(bugprone-unsafe-functions,clang-analyzer-*fork)
  const pid_t parent = getpid();
  volatile int child_errno = 0;
  const pid_t pid = vfork();
  if (pid == 0) {
    lifetime == ChildLifetime::kOwnSession ? setsid() : prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(input < 0 ? nothing.get() : input, STDIN_FILENO);
    dup2(output, STDOUT_FILENO);
    dup2(errors, STDERR_FILENO);
    closefrom(STDERR_FILENO + 1);
    if (getppid() == parent) execv(words[0], words.data());
    child_errno = errno;
    _exit(127);
  }
  // NOLINTEND(bugprone-unsafe-functions,clang-analyzer-*fork)
  if (pid > 0 && child_errno == 0) return pid;
  if (pid > 0) {
    waitpid(pid, nullptr, 0);
    errno = child_errno;
  }
  return fail_to("start", argv[0]);
}

}  // namespace moehub
