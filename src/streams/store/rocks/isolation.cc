#include "streams/store/rocks/isolation.h"

#include <fcntl.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>

#include <fmt/format.h>
#include <rocksdb/file_system.h>

#include "base/descriptor.h"
#include "base/files.h"
#include "base/spawn.h"
#include "streams/store/rocks_store.h"

namespace moehub::rocks {
namespace {

namespace fs = std::filesystem;
using rocksdb::IOStatus;

constexpr const char* kJobFlag = "--store-job";
// Counted in the child's CPU time, so that a slow disk or a frozen machine does not look like damage.
constexpr timeval kTick{0, 100'000};
constexpr size_t kMostTicksWithoutProgress = 15;
// One write can fill a log, and RocksDB replays it without reading. That took an eighth of this allowance.
constexpr size_t kLogBytesPerTick = 64 << 10;

enum class Said : uint32_t { kOutput, kOpening, kDone, kDamage, kFailure };
struct Heading {
  Said said;
  uint32_t size;
};

std::map<std::string_view, IsolatedJob::Work>& jobs() {
  static std::map<std::string_view, IsolatedJob::Work> by_name;
  return by_name;
}

std::atomic<size_t> ticks_without_progress = 0;
std::atomic<size_t> longest_log_bytes = 0;

void say(Said said, std::string_view text) {
  const Heading heading{said, static_cast<uint32_t>(text.size())};
  std::fwrite(&heading, sizeof heading, 1, stdout);
  std::fwrite(text.data(), 1, text.size(), stdout);
  std::fflush(stdout);
  ticks_without_progress = 0;
}

void die_without_progress() {
  std::signal(SIGPROF, [](int) {
    if (++ticks_without_progress >= kMostTicksWithoutProgress + longest_log_bytes / kLogBytesPerTick)
      std::signal(SIGPROF, SIG_DFL);
  });
  sigset_t ticks;
  sigemptyset(&ticks);
  sigaddset(&ticks, SIGPROF);
  pthread_sigmask(SIG_UNBLOCK, &ticks, nullptr);
  const itimerval timer{kTick, kTick};
  setitimer(ITIMER_PROF, &timer, nullptr);
}

IOStatus progress_if_any(const IOStatus& status, const rocksdb::Slice* read) {
  if (status.ok() && !read->empty()) ticks_without_progress = 0;
  return status;
}

class WatchedSequentialFile final : public rocksdb::FSSequentialFileOwnerWrapper {
 public:
  using FSSequentialFileOwnerWrapper::FSSequentialFileOwnerWrapper;
  IOStatus Read(size_t size, const rocksdb::IOOptions& options, rocksdb::Slice* read, char* scratch,
                rocksdb::IODebugContext* debug) override {
    IOStatus status = target()->Read(size, options, read, scratch, debug);
    if (status.ok()) longest_log_bytes = std::max<size_t>(longest_log_bytes, bytes_read_ += read->size());
    return progress_if_any(status, read);
  }

 private:
  size_t bytes_read_ = 0;
};

class WatchedRandomAccessFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;
  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options, rocksdb::Slice* read,
                char* scratch, rocksdb::IODebugContext* debug) const override {
    return progress_if_any(target()->Read(offset, size, options, read, scratch, debug), read);
  }
};

class WatchedFiles final : public OwnFiles {
 public:
  const char* Name() const override { return "WatchedFiles"; }

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             rocksdb::IODebugContext* debug) override {
    return watch<WatchedSequentialFile>(path, target()->NewSequentialFile(path, options, file, debug), *file);
  }
  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               rocksdb::IODebugContext* debug) override {
    return watch<WatchedRandomAccessFile>(path, target()->NewRandomAccessFile(path, options, file, debug),
                                          *file);
  }

 private:
  template <typename Watched>
  static IOStatus watch(const fs::path& path, const IOStatus& opened, auto& file) {
    if (!opened.ok()) return opened;
    say(Said::kOpening, path.filename().string());
    file = std::make_unique<Watched>(std::move(file));
    return opened;
  }
};

void serve(IsolatedJob::Work work, const fs::path& path) {
  const std::unique_ptr<rocksdb::Env> env = rocksdb::NewCompositeEnv(std::make_shared<WatchedFiles>());
  rocksdb::Options options = store_options();
  options.env = env.get();
  // Only one thread may speak.
  options.max_file_opening_threads = 1;
  die_without_progress();
  const Status status = work(path, options, [](ByteView output) {
    say(Said::kOutput, {reinterpret_cast<const char*>(output.data()), output.size()});
  });
  if (status.ok()) return say(Said::kDone, "");
  const bool has_own_words = (status.IsCorruption() || status.IsAborted()) && status.getState() != nullptr;
  say(is_damage(status) ? Said::kDamage : Said::kFailure,
      has_own_words ? status.getState() : status.ToString());
}

// Empty if the child ended without a verdict.
std::optional<Status> listen(FILE& child, const IsolatedJob::Receive& receive, std::string& last_file) {
  Heading heading{};
  std::string text;
  while (std::fread(&heading, sizeof heading, 1, &child) == 1) {
    text.resize(heading.size);
    if (std::fread(text.data(), 1, text.size(), &child) != text.size()) break;
    switch (heading.said) {
      case Said::kOutput:
        if (Status taken = receive({reinterpret_cast<const uint8_t*>(text.data()), text.size()}); !taken.ok())
          return taken;
        break;
      case Said::kOpening:
        last_file = text;
        break;
      case Said::kDone:
        return Status::OK();
      case Said::kDamage:
        return Status::Corruption(text);
      case Said::kFailure:
        return Status::Aborted(text);
    }
  }
  return std::nullopt;
}

}  // namespace

IsolatedJob::IsolatedJob(const char* name, Work work) noexcept : name_(name) { jobs()[name] = work; }

Status IsolatedJob::run(const fs::path& path, const Receive& receive) const {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return Status::Aborted(fail_to("check", path).value().message);
  const auto close_file = [](FILE* file) { std::fclose(file); };
  const std::unique_ptr<FILE, decltype(close_file)> output(fdopen(ends[0], "r"));
  // This name still leads to the running version after an upgrade has replaced the program's file.
  const Result<pid_t> child =
      spawn_process({"/proc/self/exe", kJobFlag, name_, path}, Descriptor(ends[1]).get(), STDERR_FILENO,
                    ChildLifetime::kEndsWithCaller);
  if (!child) return Status::Aborted(child.error().message);

  std::string last_file;
  const std::optional<Status> verdict = listen(*output, receive, last_file);
  if (verdict) kill(*child, SIGKILL);
  int end = 0;
  waitpid(*child, &end, 0);
  if (verdict) return *verdict;
  if (!WIFSIGNALED(end) || last_file.empty())
    return Status::Aborted("the process that checks it did not run");
  // Others come from outside, perhaps on every member at once, as when memory runs out. A salvage would give
  // up whole files for them.
  constexpr std::array kOwnSignals{SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGPROF};
  if (std::ranges::count(kOwnSignals, WTERMSIG(end)) == 0)
    return Status::Aborted("the process that checks it was killed");
  return Status::Corruption(fmt::format("RocksDB {} after it opened {}",
                                        WTERMSIG(end) == SIGPROF ? "got stuck" : "crashed", last_file));
}

}  // namespace moehub::rocks

void moehub::run_store_job_if_asked(int argc, char** argv) {
  if (argc != 4 || std::strcmp(argv[1], rocks::kJobFlag) != 0) return;
  const auto job = rocks::jobs().find(argv[2]);
  if (job == rocks::jobs().end()) return;
  rocks::serve(job->second, argv[3]);
  std::_Exit(0);
}
