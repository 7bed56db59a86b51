#include "node/process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstring>
#include <thread>

#include <spdlog/async.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include "base/files.h"
#include "base/folders.h"

namespace moehub {

Result<> make_private_folder(const std::filesystem::path& folder) {
  return make_folders(folder).and_then([&]() -> Result<> {
    if (chmod(folder.c_str(), 0700) != 0) return fail_to("use", folder);
    return {};
  });
}

Result<Descriptor> lock_folder(const std::filesystem::path& folder) {
  if (const Result<> made = make_private_folder(folder); !made) return tl::unexpected(made.error());
  Descriptor lock(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return fail_to("use", folder);
  for (int tries = 0; tries < 300; ++tries) {
    if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return fail(fmt::format("{} is in use by another process", folder.string()));
}

Signals::Signals(std::initializer_list<int> signals) {
  sigemptyset(&set_);
  for (const int signal : signals) sigaddset(&set_, signal);
  pthread_sigmask(SIG_BLOCK, &set_, nullptr);
  // A closed log pipe, or a file past its size limit, is then an ordinary write error.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

int Signals::wait(Micros timeout) const {
  const timespec time{timeout / kSecond, timeout % kSecond * 1000};
  return std::max(sigtimedwait(&set_, nullptr, &time), 0);
}

BackgroundLog::BackgroundLog(const std::string& name) {
  constexpr size_t kQueuedLines = 512;  // each slot takes 400 bytes from the start
  spdlog::init_thread_pool(kQueuedLines, 1, [] { pthread_setname_np(pthread_self(), "log"); });
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(name));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %n %l: %v");
  spdlog::cfg::load_env_levels();
}

BackgroundLog::~BackgroundLog() { spdlog::shutdown(); }

}  // namespace moehub
