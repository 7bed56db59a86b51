#include "node/flip_log.h"

#include <sysexits.h>
#include <unistd.h>

#include <atomic>
#include <charconv>
#include <sstream>

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "base/flipped_bit.h"
#include "node/detached.h"

namespace moehub {
namespace {

constexpr Micros kDay = 86'400 * kSecond;
constexpr std::chrono::seconds kPatience(1);

Result<std::string> text_of(const std::filesystem::path& path) {
  return is_absent(path) ? std::string() : read_file(path);
}

}  // namespace

void log_at_once(const std::string& line) {
  const std::shared_ptr<spdlog::logger> usual = spdlog::default_logger();
  spdlog::logger(usual->name(), usual->sinks().begin(), usual->sinks().end()).error(line);
}

Result<std::vector<Micros>> FlipLog::read() const {
  return text_of(path_).map([](const std::string& text) {
    std::vector<Micros> flips;
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) {
      uint32_t seconds = 0;
      if (std::from_chars(line.data(), line.data() + line.size(), seconds).ec == std::errc())
        flips.push_back(seconds * kSecond);
    }
    return flips;
  });
}

Result<> FlipLog::add(Micros wall, std::string_view where) const {
  return text_of(path_).and_then([&](std::string text) {
    if (!text.empty() && !text.ends_with('\n')) text += '\n';
    return write_file_atomically(path_, fmt::format("{}{} {}\n", text, wall / kSecond, where), 0600);
  });
}

void FlipLog::stop(std::string_view where) const {
  static std::atomic_flag is_stopping;
  while (is_stopping.test_and_set()) pause();
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  try {
    const auto logged = start_detached(
        [where] { log_at_once(fmt::format("a bit has flipped in {}: stopping at once", where)); });
    const auto counted = start_detached([this, where] {
      if (const Result<> added = add(SystemClock().wall(), where); !added)
        log_at_once("the flipped bit is not counted: " + added.error().message);
    });
    counted.wait_until(deadline);
    logged.wait_until(deadline);
  } catch (const std::exception&) {
    stop_for_flipped_bit(where);  // no thread could be started
  }
  _exit(EX_OSERR);
}

void FlipLog::exit_if_too_many(std::span<const Micros> flips) const {
  if (!has_three_in_a_day(flips)) return;
  log_at_once(
      fmt::format("not starting, since three bits flipped here within a day. Test or replace this machine's "
                  "memory, delete {}, and start the node again",
                  path_.string()));
  _exit(EX_UNAVAILABLE);
}

// However long ago, so that a reboot does not bring a bad machine back.
bool has_three_in_a_day(std::span<const Micros> flips) {
  for (size_t third = 2; third < flips.size(); ++third) {
    if (std::abs(flips[third] - flips[third - 2]) < kDay) return true;
  }
  return false;
}

}  // namespace moehub
