#include "node/flip_log.h"

#include <sysexits.h>
#include <unistd.h>

#include <latch>
#include <thread>

#include <gmock/gmock.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::ExitedWithCode;

constexpr Micros kHour = 3600 * kSecond;

void log_to_standard_error() { spdlog::set_default_logger(spdlog::stderr_logger_mt("node")); }

TEST(FlipLogDeathTest, SeveralThreadsAtOnceCountOneFlip) {
  const TempDir dir;
  const FlipLog log(dir.path());
  const auto stop_everywhere = [&] {
    log_to_standard_error();
    std::latch ready(8);
    std::vector<std::jthread> threads(8);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        ready.arrive_and_wait();
        log.stop("layer 3");
      });
    }
  };
  for (size_t count = 1; count <= 3; ++count) {
    EXPECT_EXIT(stop_everywhere(), ExitedWithCode(EX_OSERR), "a bit has flipped in layer 3");
    EXPECT_EQ(log.read().value().size(), count);
  }
  EXPECT_THAT(read_file(log.path()).value(), testing::EndsWith(" layer 3\n"));
  EXPECT_EXIT((log_to_standard_error(), log.exit_if_too_many(*log.read())), ExitedWithCode(EX_UNAVAILABLE),
              "delete .*flipped-bits");
}

TEST(FlipLogDeathTest, AFolderThatIsGoneDoesNotKeepTheNodeRunning) {
  const TempDir dir;
  EXPECT_EXIT((log_to_standard_error(), FlipLog(dir.path() / "gone").stop("a table")),
              ExitedWithCode(EX_OSERR), "not counted");
}

TEST(FlipLogDeathTest, NorDoesALogThatHangs) {
  struct HungSink final : spdlog::sinks::sink {
    void log(const spdlog::details::log_msg& /*message*/) override { pause(); }
    void flush() override {}
    void set_pattern(const std::string& /*pattern*/) override {}
    void set_formatter(std::unique_ptr<spdlog::formatter> /*formatter*/) override {}
  };
  const TempDir dir;
  const FlipLog log(dir.path());
  EXPECT_EXIT((spdlog::default_logger()->sinks() = {std::make_shared<HungSink>()}, log.stop("a table")),
              ExitedWithCode(EX_OSERR), "");
  EXPECT_EQ(log.read().value().size(), 1);
}

TEST(FlipLog, KeepsAnOperatorsNotes) {
  const TempDir dir;
  const FlipLog log(dir.path());
  ASSERT_TRUE(write_file_atomically(log.path(), "5 a table\n\n# reseated"));
  ASSERT_TRUE(log.add(7 * kSecond, "a row"));
  EXPECT_THAT(log.read().value(), ElementsAre(5 * kSecond, 7 * kSecond));
}

TEST(FlipLog, OnlyThreeWithinADayAreTooMany) {
  EXPECT_FALSE(has_three_in_a_day(std::vector{kHour, kHour}));
  EXPECT_FALSE(has_three_in_a_day(std::vector{kHour, 13 * kHour, 25 * kHour, 37 * kHour}));
  EXPECT_TRUE(has_three_in_a_day(std::vector{kHour, 13 * kHour, 25 * kHour, 36 * kHour}));
}

}  // namespace
}  // namespace moehub
