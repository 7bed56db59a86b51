#include "streams/erasure_log.h"

#include <algorithm>
#include <sstream>

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

namespace moehub {
namespace {

TEST(ErasureLog, TakesNoErasureThatALineOnlyQuotes) {
  const std::string told = "erased stream=all owner=00000000000000ff before=123";
  const std::string start = "2026-01-02 03:04:05.678 c0 info: ";
  std::istringstream log(start + "admin request \"" + start + told + "\n" + start + told + "\" from key\n" +
                         start + told + "\n");
  const std::vector<Erasure> erasures = read_logs(log).erasures;
  ASSERT_EQ(erasures.size(), 1);
  EXPECT_EQ(erasures[0].cause, Erasure::Cause::kOwnerErased);
  EXPECT_EQ(erasures[0].owner, 255);
  EXPECT_EQ(erasures[0].wall, 123);
}

TEST(ErasureLog, IsReadWithWhatACollectorAdds) {
  const std::string start = "2026-01-02 03:04:05.678 c0 info: ";
  const std::string line = start + "erased stream=all owner=00000000000000ff before=123";
  const auto count_in = [](const std::string& text) {
    std::istringstream log(text + "\n");
    return std::ranges::count(read_logs(log).erasures, 123, &Erasure::wall);
  };
  const std::string syslog = "Jan 02 03:04:05 host moehub[12]: ";
  EXPECT_EQ(count_in(line + "\r"), 1);
  EXPECT_EQ(count_in(syslog + line), 1);
  EXPECT_EQ(count_in("c0.log:" + line), 1);
  EXPECT_EQ(count_in(R"({"log":")" + line + R"(\n","stream":"stderr"})"), 1);
  EXPECT_EQ(count_in(syslog + start + "admin request \"" + line), 0);
  EXPECT_EQ(count_in("2026-01-02 03:04:05.678 c0 warning: refused key=\"" + line + "\", and"), 0);
}

TEST(ErasureLog, HasCancelsToo) {
  const std::string start = "2026-01-02 03:04:05.678 c0 info: ";
  const std::string told = "cancelled stream=" + StreamId{1, 2}.to_string() + " created=34 length=56";
  std::istringstream log(start + "admin request \"" + start + told + "\n" + start + told + "\n");
  const std::vector<LoggedCancel> cancels = read_logs(log).cancels;
  ASSERT_EQ(cancels.size(), 1);
  EXPECT_EQ(cancels[0].id, (StreamId{1, 2}));
  EXPECT_EQ(cancels[0].created_wall, 34);
  EXPECT_EQ(cancels[0].length, 56);
}

TEST(ErasureLog, HasOnlyWhatAUserAskedToErase) {
  using enum Erasure::Cause;
  std::ostringstream log;
  const std::shared_ptr<spdlog::logger> usual = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  for (const Erasure::Cause cause : {kExpired, kDenied, kCutOff}) log_erasure({{1, 2}, 3, 4, cause});
  EXPECT_EQ(log.str(), "");
  log_erasure({{1, 2}, 3, 4, kErasedUnseen});
  EXPECT_NE(log.str(), "");
  spdlog::set_default_logger(usual);
}

}  // namespace
}  // namespace moehub
