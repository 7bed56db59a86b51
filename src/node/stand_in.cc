#include "node/stand_in.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/files.h"

namespace moehub {
namespace {

constexpr int kRelease = SIGUSR1;

[[noreturn]] void stand_in_for(pid_t child, const sigset_t& signals) {
  while (true) {
    siginfo_t sent{};
    const int signal = sigwaitinfo(&signals, &sent);
    if (signal == kRelease && sent.si_pid == child) _exit(0);
    if (signal > 0 && signal != kRelease && signal != SIGCHLD) kill(child, signal);
    if (int status = 0; waitpid(child, &status, WNOHANG) == child)
      _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 1);
  }
}

}  // namespace

Result<pid_t> leave_stand_in(std::initializer_list<int> signals) {
  sigset_t awaited;
  sigemptyset(&awaited);
  for (const int signal : signals) sigaddset(&awaited, signal);
  for (const int signal : {kRelease, SIGCHLD}) sigaddset(&awaited, signal);
  pthread_sigmask(SIG_BLOCK, &awaited, nullptr);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return fail_to("start", "a process");
  if (child > 0) stand_in_for(child, awaited);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  return parent;
}

void release_stand_in(pid_t parent) {
  prctl(PR_SET_PDEATHSIG, 0);
  kill(parent, kRelease);
}

}  // namespace moehub
