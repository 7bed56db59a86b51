#include "streams/erasure/erasure_log.h"

#include <atomic>
#include <mutex>

#include <fmt/ranges.h>
#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include "base/tagged.h"

namespace moehub {

namespace {

using Cause = Erasure::Cause;

// Each takes 400 bytes from the first use.
constexpr size_t kQueuedLines = 16384;

struct Chain {
  std::recursive_mutex mutex;
  std::atomic<std::optional<ClusterMark>> mark;
  Micros last_wall = 0;
  bool follows_store = false;
} chain;

std::string marked(const std::string& message) {
  const std::lock_guard lock(chain.mutex);
  const std::optional<ClusterMark> mark = chain.mark;
  if (!mark) return message;
  const Micros after = std::exchange(chain.last_wall, std::max(SystemClock().wall(), chain.last_wall + 1));
  return fmt::format("{} cluster={:08x} at={} after={}", message, *mark, chain.last_wall, after);
}

// A restore needs these lines. So only the level `off` leaves them out, and no other line pushes them out of
// a log that is held up. A line is dropped if `most_ahead` are still waiting.
void log_line(const std::string& line, size_t most_ahead) {
  spdlog::logger& usual = *spdlog::default_logger_raw();
  if (usual.level() == spdlog::level::off) return;
  const std::vector<spdlog::sink_ptr>& sinks = usual.sinks();
  if (dynamic_cast<spdlog::async_logger*>(&usual) == nullptr)
    return spdlog::logger(usual.name(), sinks.begin(), sinks.end()).info(line);
  static const auto queue = std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1);
  if (queue->queue_size() >= most_ahead) return;
  std::make_shared<spdlog::async_logger>(usual.name(), sinks.begin(), sinks.end(), queue,
                                         spdlog::async_overflow_policy::overrun_oldest)
      ->info(line);
}

void log_for_a_restore(const std::string& message, size_t most_ahead = kQueuedLines) {
  log_line(marked(message), most_ahead);
}

std::string line_of(const char* event, const LoggedCancel& logged) {
  return fmt::format("{} stream={} created={} length={}{}", event, logged.id.to_string(), logged.created_wall,
                     logged.length, logged.restore == 0 ? "" : fmt::format(" restore={}", logged.restore));
}

}  // namespace

Micros log_cluster_marks(const std::vector<ClusterMark>& marks) {
  const std::lock_guard lock(chain.mutex);
  chain.mark = marks.back();
  log_for_a_restore(fmt::format("cluster marks={:08x}", fmt::join(marks, ",")));
  return chain.last_wall;
}

void stop_marking_log() {
  const std::lock_guard lock(chain.mutex);
  chain.mark = std::nullopt;
}

Micros continue_log_after(Micros stored_wall) {
  if (!chain.mark.load()) return stored_wall;
  const std::lock_guard lock(chain.mutex);
  if (!std::exchange(chain.follows_store, true) && stored_wall != 0) chain.last_wall = stored_wall;
  return chain.last_wall;
}

void log_erasure(const Erasure& erasure) {
  // No user asked for these. What expiry left does come here from a DELETE, and a backup's copy may outlast
  // it.
  if (erasure.cause == Cause::kDenied || erasure.cause == Cause::kCutOff) return;
  const char* found = erasure.cause == Cause::kErased ? "yes" : "no";
  if (erasure.cause == Cause::kOwnerErased) {
    log_for_a_restore(
        fmt::format("erased stream=all owner={:016x} before={}", erasure.owner, erasure.before_wall));
  } else {
    // Apart and unmarked, since 0.13.0 would refuse a new field, and take a marked line that it skips for a
    // gap.
    if (erasure.made_wall != kNever) {
      log_line(fmt::format("erasure made={} stream={} before={}", erasure.made_wall, erasure.id.to_string(),
                           erasure.lapses_wall),
               kQueuedLines / 2);
    }
    const std::string line = fmt::format("erased stream={} owner={:016x} before={} found={}{}",
                                         erasure.id.to_string(), erasure.owner, erasure.lapses_wall, found,
                                         erasure.with_follow_ups ? " follow_ups=yes" : "");
    const KeyMark& key = erasure.key;
    if (key != KeyMark{})
      log_for_a_restore(fmt::format("{} key_mark={:x}-{:x}-{:x}", line, key.digest, key.epoch, key.old_key));
    // Until lines are marked the group may go back to 0.12.0, which skips that one.
    if (key == KeyMark{} || !chain.mark.load()) log_for_a_restore(line);
  }
}

void log_ledger_row(const LedgerRow& row) {
  log_for_a_restore(fmt::format("ledger row={:02x}", fmt::join(tagged::encode(row), "")));
}

void log_cancel(const LoggedCancel& cancel) {
  log_for_a_restore(line_of("cancelled", cancel), kQueuedLines / 2);
}

void log_saved_length(const LoggedLength& saved) {
  log_for_a_restore(line_of("saved", saved), kQueuedLines / 4);
}

}  // namespace moehub
