#include "streams/erasure/erasure_log.h"

#include <istream>
#include <regex>

#include <fmt/ranges.h>
#include <spdlog/async.h>
#include <spdlog/spdlog.h>
#include <boost/algorithm/hex.hpp>

#include "base/tagged.h"

namespace moehub {

namespace {

using Cause = Erasure::Cause;

// Each takes 400 bytes from the first use.
constexpr size_t kQueuedLines = 16384;

// A restore needs these lines. So only the level `off` leaves them out, and no other line pushes them out of
// a log that is held up. A line is dropped if `most_ahead` are still waiting.
void log_for_a_restore(const std::string& line, size_t most_ahead = kQueuedLines) {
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

std::string line_of(const char* event, const LoggedCancel& logged) {
  return fmt::format("{} stream={} created={} length={}{}", event, logged.id.to_string(), logged.created_wall,
                     logged.length, logged.restore == 0 ? "" : fmt::format(" restore={}", logged.restore));
}

}  // namespace

void log_erasure(const Erasure& erasure) {
  // No user asked for these. What expiry left does come here from a DELETE, and a backup's copy may outlast
  // it.
  if (erasure.cause == Cause::kDenied || erasure.cause == Cause::kCutOff) return;
  const char* found = erasure.cause == Cause::kErased ? "yes" : "no";
  if (erasure.cause == Cause::kOwnerErased) {
    log_for_a_restore(
        fmt::format("erased stream=all owner={:016x} before={}", erasure.owner, erasure.before_wall));
  } else {
    log_for_a_restore(fmt::format("erased stream={} owner={:016x} before={} found={}{}",
                                  erasure.id.to_string(), erasure.owner, erasure.lapses_wall, found,
                                  erasure.with_follow_ups ? " follow_ups=yes" : ""));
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

Logged read_logs(std::istream& log) {
  // A collector may put its own fields first, or wrap the line in JSON or logfmt. Only the first message in a
  // line counts, and only all of it, since messages quote what users have sent.
  const std::regex head(
      R"(\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d{3} \S+ (?:trace|debug|info|warning|error|critical): )");
  const std::string end = R"((?:\s*$|(?:\\r)?(?:\\n)?"(?:\s*(?:[,}]|$)|\s+[\w.-]+=)))";
  const std::regex erased(
      R"(erased stream=(all|[\da-f]{32}) owner=([\da-f]{16}) before=(\d{1,18})(?: found=(yes|no))?)"
      R"(( follow_ups=yes)?)" +
      end);
  const std::regex with_length(
      R"((cancelled|saved) stream=([\da-f]{32}) created=(\d{1,18}) length=(\d{1,9})(?: restore=(\d{1,18}))?)" +
      end);
  const std::regex ledger(R"(ledger row=((?:[\da-f]{2})+))" + end);
  constexpr size_t kLongestLine = 4096;
  Logged logged;
  std::smatch first;
  std::smatch parts;
  for (std::string line; std::getline(log, line);) {
    const bool may_count =
        line.find("ed stream=") != std::string::npos || line.find("ledger row=") != std::string::npos;
    if (line.size() > kLongestLine || !may_count || !std::regex_search(line, first, head)) continue;
    const auto has_form = [&](const std::regex& form) {
      return std::regex_search(first[0].second, line.cend(), parts, form,
                               std::regex_constants::match_continuous);
    };
    if (has_form(with_length)) {
      (parts[1] == "saved" ? logged.lengths : logged.cancels)
          .push_back({StreamId::parse(parts.str(2)).value_or(StreamId()), std::stoll(parts[3]),
                      static_cast<uint32_t>(std::stoul(parts[4])),
                      parts[5].matched ? std::stoull(parts[5]) : 0});
    } else if (has_form(ledger)) {
      Bytes bytes;
      boost::algorithm::unhex(parts.str(1), std::back_inserter(bytes));
      if (LedgerRow row; tagged::decode(bytes, row)) logged.rows.push_back(std::move(row));
    } else if (has_form(erased)) {
      const std::optional<StreamId> id = StreamId::parse(parts.str(1));
      const OwnerId owner = std::stoull(parts[2], nullptr, 16);
      const Micros wall = std::stoll(parts[3]);
      const Cause cause = parts[4] == "yes" ? Cause::kErased : Cause::kErasedUnseen;
      logged.erasures.push_back(id ? Erasure{*id, owner, wall, cause} : Erasure::of_owner(owner, wall));
      logged.erasures.back().with_follow_ups = parts[5].matched;
    }
  }
  return logged;
}

}  // namespace moehub
