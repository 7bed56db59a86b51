#pragma once

#include <filesystem>
#include <span>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace moehub {

// A file in a node's data_dir, with a line for each flipped bit that has stopped it. Only an operator
// deletes it.
class FlipLog {
 public:
  explicit FlipLog(const std::filesystem::path& data_dir) : path_(data_dir / "flipped-bits") {}

  const std::filesystem::path& path() const { return path_; }
  // When each was found, the oldest first.
  Result<std::vector<Micros>> read() const;
  Result<> add(Micros wall, std::string_view where) const;

  // For handle_flipped_bits(). Logs the place, adds a line and exits. Of several threads only the first
  // does so, and the others wait for the end. A hung disk or log delays the exit by a second.
  [[noreturn]] void stop(std::string_view where) const;
  // Exits, with a status that systemd does not restart, if three of these came within a day.
  void exit_if_too_many(std::span<const Micros> flips) const;

 private:
  std::filesystem::path path_;
};

// The usual logger only queues its lines, and an exit would lose them.
void log_at_once(const std::string& line);

bool has_three_in_a_day(std::span<const Micros> flips);

}  // namespace moehub
