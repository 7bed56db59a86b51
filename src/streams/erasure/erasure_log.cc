#include "streams/erasure/erasure_log.h"

#include <atomic>

#include <fmt/ranges.h>
#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include "base/tagged.h"

namespace moehub {

namespace {

using Cause = Erasure::Cause;

// Each takes 400 bytes from the first use.
constexpr size_t kQueuedLines = 16384;

std::atomic<ClusterMark> own_mark = 0;

// A restore needs these lines. So only the level `off` leaves them out, and no other line pushes them out of
// a log that is held up. The mark comes last, and so also shows that a line is not torn.
void log_for_a_restore(const std::string& message, size_t room = kQueuedLines) {
  spdlog::logger& usual = *spdlog::default_logger_raw();
  if (usual.level() == spdlog::level::off) return;
  const std::string line = fmt::format("{} cluster={:08x}", message, own_mark.load());
  const std::vector<spdlog::sink_ptr>& sinks = usual.sinks();
  if (dynamic_cast<spdlog::async_logger*>(&usual) == nullptr)
    return spdlog::logger(usual.name(), sinks.begin(), sinks.end()).info(line);
  static const auto queue = std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1);
  if (queue->queue_size() >= room) return;
  std::make_shared<spdlog::async_logger>(usual.name(), sinks.begin(), sinks.end(), queue,
                                         spdlog::async_overflow_policy::overrun_oldest)
      ->info(line);
}

}  // namespace

void log_cluster_marks(const std::vector<ClusterMark>& marks) {
  own_mark = marks.back();
  log_for_a_restore(fmt::format("cluster marks={:08x}", fmt::join(marks, ",")));
}

void log_erasure(const Erasure& erasure) {
  // No user asked for these. What expiry left does come here from a DELETE, and a backup's copy may outlast
  // it.
  if (erasure.cause == Cause::kDenied || erasure.cause == Cause::kCutOff) return;
  if (erasure.cause == Cause::kOwnerErased) {
    return log_for_a_restore(
        fmt::format("erased stream=all owner={:016x} before={}", erasure.owner, erasure.before_wall));
  }
  const Micros before_wall =
      erasure.is_of_a_record() ? erasure.lapses_wall : std::min(erasure.lapses_wall, erasure.before_wall);
  std::string line = fmt::format("erased stream={} owner={:016x} before={} found={}", erasure.id.to_string(),
                                 erasure.owner, before_wall, erasure.cause == Cause::kErased ? "yes" : "no");
  if (erasure.with_follow_ups) line += " follow_ups=yes";
  if (const KeyMark& key = erasure.key; key != KeyMark{}) {
    line += fmt::format(" key_mark={:x}-{:x}-{:x}-{:x}-{:x}", key.digest, key.epoch, key.old_key,
                        key.key_hash, key.unsalted_digest);
  }
  if (erasure.made_wall != kNever) line += fmt::format(" made={}", erasure.made_wall);
  log_for_a_restore(line);
}

void log_ledger_row(const LedgerRow& row) {
  // Cancels come in crowds, and must leave room for erasures.
  const bool is_of_a_stream = row.key.kind == RowKind::kLoggedCancel && row.key.serial != 0;
  log_for_a_restore(fmt::format("ledger row={:02x}", fmt::join(tagged::encode(row), "")),
                    is_of_a_stream ? kQueuedLines / 2 : kQueuedLines);
}

}  // namespace moehub
