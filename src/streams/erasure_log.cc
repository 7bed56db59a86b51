#include "streams/erasure_log.h"

#include <istream>
#include <regex>

#include <spdlog/spdlog.h>

namespace moehub {

using Cause = Erasure::Cause;

void log_erasure(const Erasure& erasure) {
  // No user asked for these.
  if (erasure.cause == Cause::kExpired || erasure.cause == Cause::kDenied || erasure.cause == Cause::kCutOff)
    return;
  const char* found = erasure.cause == Cause::kErased ? "yes" : "no";
  if (erasure.cause == Cause::kOwnerErased) {
    spdlog::info("erased stream=all owner={:016x} before={}", erasure.owner, erasure.wall);
  } else {
    spdlog::info("erased stream={} owner={:016x} before={} found={}", erasure.id.to_string(), erasure.owner,
                 erasure.wall, found);
  }
}

std::vector<Erasure> erasures_in_log(std::istream& log) {
  // The whole line must match, since other lines quote what users have sent.
  const std::regex form(
      R"([-\d]+ [.:\d]+ \S+ info: erased stream=(all|[\da-f]{32}) owner=([\da-f]{16}) before=(\d{1,18})(?: found=(yes|no))?)");
  constexpr size_t kLongestLine = 512;
  std::vector<Erasure> erasures;
  std::smatch parts;
  for (std::string line; std::getline(log, line);) {
    if (line.size() > kLongestLine || !std::regex_match(line, parts, form)) continue;
    const std::optional<StreamId> id = StreamId::parse(parts.str(1));
    const Cause cause = !id ? Cause::kOwnerErased : parts[4] == "yes" ? Cause::kErased : Cause::kErasedUnseen;
    erasures.push_back(
        {id.value_or(StreamId()), std::stoull(parts[2], nullptr, 16), std::stoll(parts[3]), cause});
  }
  return erasures;
}

}  // namespace moehub
