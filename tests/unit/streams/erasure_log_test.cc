#include "streams/erasure/erasure_log.h"

#include <algorithm>
#include <future>
#include <sstream>

#include <gtest/gtest.h>
#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "streams/ledger/census_rows.h"
#include "unit/streams/restore_log.h"

namespace moehub {
namespace {

constexpr Micros kWall = 1767323045678000;
const std::string kMark = " cluster=00000000";

TEST(ErasureLog, TakesNoErasureThatALineOnlyQuotes) {
  const std::string told = "erased stream=all owner=00000000000000ff before=1767323045678000" + kMark;
  const std::string start = "2026-01-02 03:04:05.678 c0 info: ";
  std::istringstream log(start + "admin request \"" + start + told + "\"\n" + start + told + "\n");
  const std::vector<Erasure> erasures = read_logs(log, {0}).value().erasures;
  ASSERT_EQ(erasures.size(), 1);
  EXPECT_EQ(erasures[0].cause, Erasure::Cause::kOwnerErased);
  EXPECT_EQ(erasures[0].owner, 255);
  EXPECT_EQ(erasures[0].before_wall, kWall);
}

TEST(ErasureLog, IsReadWithWhatACollectorAdds) {
  const std::string start = "2026-01-02 03:04:05.678 c0 info: ";
  const std::string line = start + "erased stream=all owner=00000000000000ff before=1767323045678000" + kMark;
  const auto count_in = [](const std::string& text) {
    std::istringstream log(text + "\n");
    return std::ranges::count(read_logs(log, {0}).value().erasures, kWall, &Erasure::before_wall);
  };
  const std::string syslog = "Jan 02 03:04:05 host moehub[12]: ";
  EXPECT_EQ(count_in(line + "\r"), 1);
  EXPECT_EQ(count_in(syslog + line), 1);
  EXPECT_EQ(count_in("c0.log:" + line), 1);
  EXPECT_EQ(count_in(R"({"log":")" + line + R"(\n","stream":"stderr"})"), 1);
  EXPECT_EQ(count_in("ts=1 msg=\"" + line + "\""), 1);
  EXPECT_EQ(count_in("ts=1 msg=\"" + line + R"(\n" host.name=a)"), 1);
  EXPECT_EQ(count_in(syslog + start + "admin request \"" + line + "\""), 0);
  EXPECT_EQ(count_in("2026-01-02 03:04:05.678 c0 warning: refused key=\"" + line + "\", and"), 0);
}

// Each of these has a line of every kind, in a form that some collector gives.
std::vector<std::string> collected(const std::string& text) {
  std::vector<std::string> forms(8);
  nlohmann::json all;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    const std::string filler(200'000, 'a');
    const nlohmann::json entry{{"host", filler}, {"log", line + "\n"}, {"tail", filler}};
    all.push_back({{"log", line}});
    forms[0] += entry.dump() + "\n";
    forms[1] += boost::replace_all_copy(entry.dump(), "=", "\\u003d") + "\r\n";
    forms[2] += boost::replace_all_copy(entry.dump(), " ", "\\u0020") + ",\n";
    forms[3] += fmt::format("{} {}\n", filler, line);
    forms[4] += fmt::format("host={0} msg=\"{1}\" tail={0}\n", filler, line);
    for (const char letter : line + "\r\n") forms[5] += {letter, '\0'};
  }
  forms[6] = all.dump();
  forms[7] = nlohmann::json{{"lines", text}}.dump();
  return forms;
}

TEST(ErasureLog, IsReadWholeHoweverLongOrEscapedItsLinesAre) {
  const CapturedLog written;
  log_erasure({{1, 2}, 3, kWall});
  log_ledger_row({.key = {RowKind::kKeyFact, "a"}, .value = Bytes(100'000, 7)});
  for (int form = 0; const std::string& text : collected(written.text())) {
    SCOPED_TRACE(form++);
    std::istringstream log(text);
    const Logged read = read_logs(log, {0}).value();
    EXPECT_EQ(read.erasures.size(), 1);
    EXPECT_EQ(read.rows.size(), 1);
  }
}

TEST(ErasureLog, ALineThatCannotBeReadIsNamed) {
  const std::string start = "2026-01-02 03:04:05.678 c0 info: ";
  const std::string told = "erased stream=all owner=00000000000000ff before=1767323045678000" + kMark;
  const std::string line = start + told;
  const std::string quoting = start + "finished request_id=\"" + line + "\"";
  for (const std::string& text :
       {told, start + "erased stream=all own", start + "ledger row=0a0", start + "ledger row=0a05",
        start + "erasure made=12", line + " and more", line + "\" from key",
        fmt::format("{}serv{}", start, line), "msg=\"" + boost::replace_all_copy(line, "=", "\\=") + "\"",
        fmt::format(R"({{"log":"{0}"}}{{"log":"{0}"}})", line),
        nlohmann::json{{"id", line}, {"log", quoting}}.dump()}) {
    std::istringstream log(fmt::format("{}\n{}\n{}\n", line, quoting, text));
    const Result<Logged> read = read_logs(log, {0});
    ASSERT_FALSE(read) << text;
    EXPECT_TRUE(read.error().message.starts_with("line 3 ")) << read.error().message;
  }
}

TEST(ErasureLog, SaysWhetherFollowUpsWereErasedToo) {
  const std::string line = "2026-01-02 03:04:05.678 c0 info: erased stream=" + StreamId{1, 2}.to_string() +
                           " owner=00000000000000ff before=1767323045678000 found=no";
  std::istringstream log(line + kMark + "\n" + line + " follow_ups=yes" + kMark + "\n");
  const std::vector<Erasure> erasures = read_logs(log, {0}).value().erasures;
  ASSERT_EQ(erasures.size(), 2);
  EXPECT_FALSE(erasures[0].with_follow_ups);
  EXPECT_TRUE(erasures[1].with_follow_ups);
}

TEST(ErasureLog, HasTheMarkByWhichARetryFindsAnErasureUnderAnotherId) {
  const KeyMark mark{.digest = UINT64_MAX, .epoch = 7, .key_hash = 8, .unsalted_digest = 9};
  const CapturedLog log;
  log_erasure({.id = {1, 2}, .owner = 3, .lapses_wall = kWall, .key = mark});
  EXPECT_EQ(log.read().erasures.at(0).key, mark);
}

TEST(ErasureLog, HasAnErasureAndItsDateInOneLine) {
  for (const Micros made_wall : {kWall - 1, kNever}) {
    const CapturedLog log;
    log_erasure(
        {.id = {1, 2}, .owner = 3, .lapses_wall = kWall, .key = {.digest = 4}, .made_wall = made_wall});
    EXPECT_EQ(std::ranges::count(log.text(), '\n'), 1);
    EXPECT_EQ(log.read().erasures.at(0).made_wall, made_wall);
  }
}

TEST(ErasureLog, ReadsTheLinesOfEarlierReleasesThatNameTheirCluster) {
  const std::string stream = "stream=" + StreamId{1, 2}.to_string();
  const std::string erased = fmt::format("erased {} owner={:016x} before={} found=yes", stream, 3, kWall);
  const std::string end = kMark + " at=1767323045678001 after=0";
  std::string text;
  for (const std::string& message :
       {"cluster marks=00000000" + end, fmt::format("erasure made=77 {} before={}", stream, kWall),
        fmt::format("{} key_mark=4-5-6{}", erased, end),
        fmt::format("cancelled {} created=34 length=56 restore=7{}", stream, end),
        fmt::format("saved {} created=34 length=64{}", stream, end), erased})
    text += "2026-01-02 03:04:05.678 c0 info: " + message + "\n";
  const ClusterLogs logs = read_own_logs(text).value();
  ASSERT_EQ(logs.erasures.size(), 1);
  EXPECT_EQ(logs.erasures[0].key, (KeyMark{4, 5, 6}));
  EXPECT_EQ(logs.erasures[0].made_wall, 77);
  EXPECT_EQ(logs.unmarked_lines, 1);
}

TEST(ErasureLog, HasRowsOfTheLedgerToo) {
  const LedgerRow row{.key = {RowKind::kKeyFact, std::string("a\0\n\"", 4)}, .version = 5, .value = {6}};
  const CapturedLog log;
  log_ledger_row(row);
  spdlog::info("admin request {:?}", log.text());
  EXPECT_EQ(log.read().rows, std::vector{row});
}

TEST(ErasureLog, GivesAGroupOnlyItsOwnTenure) {
  ClusterLogs logs;
  const auto tenure_of = [&](GroupId group, const std::string& coordinator) {
    LedgerRow tenure = row_of_tenure(0);
    for (const LedgerRow& row : logs.of_group(group, {coordinator}).rows) {
      if (row.key == tenure.key) merge_into(tenure, row);
    }
    return tenure.version;
  };
  logs.rows = {{key_of({CensusRowName::kFact, 1}), 3}, {key_of({CensusRowName::kFact, 2}), 2}};
  logs.own_rows = {{"c3", row_of_tenure(3)}};
  EXPECT_EQ(tenure_of(1, "c3"), 3);
  EXPECT_EQ(tenure_of(2, "c6"), 0);
  EXPECT_EQ(tenure_of(0, "c3"), 0);
  logs.own_rows.begin()->second.counts = {1};
  EXPECT_EQ(tenure_of(1, "renamed"), 3);
  EXPECT_EQ(tenure_of(2, "c3"), 0);
}

TEST(ErasureLog, HasOnlyWhatAUserAskedToErase) {
  using enum Erasure::Cause;
  const CapturedLog log;
  for (const Erasure::Cause cause : {kDenied, kCutOff}) log_erasure({{1, 2}, 3, kWall, cause});
  EXPECT_EQ(log.text(), "");
  log_erasure({{1, 2}, 3, kWall, kErasedUnseen});
  EXPECT_EQ(log.read().erasures.size(), 1);
}

std::string marked_line(const std::string& message, ClusterMark mark) {
  return fmt::format("2026-01-02 03:04:05.678 c0 info: {} cluster={:08x}\n", message, mark);
}

TEST(ErasureLog, CountsOnlyLinesOfThisSecretAndOfThoseBeforeIt) {
  std::string text = marked_line("cluster marks=00000002,00000003", 3) +
                     marked_line("cluster marks=00000001,00000002", 2) +
                     marked_line("cluster marks=00000003,00000004", 4);
  for (ClusterMark mark = 1; mark <= 5; ++mark)
    text += marked_line(fmt::format("erased stream=all owner={:016x} before=1", mark), mark);
  std::istringstream log(text);
  const ClusterLogs logs = read_logs(log, {3}).value();
  ASSERT_EQ(logs.erasures.size(), 3);
  EXPECT_EQ(logs.erasures.back().owner, 3);
  EXPECT_EQ(logs.other_clusters_lines, (std::map<ClusterMark, size_t>{{4, 2}, {5, 1}}));
}

// A tear that leaves no line end has the next line follow at once, or ends the log.
TEST(ErasureLog, NoTearHidesAWholeLineOrChangesWhatOneSays) {
  const std::string start = "2026-01-02 03:04:05.678 c0 info: ";
  const std::string id = StreamId{1, 2}.to_string();
  const auto erasure_of = [&](OwnerId owner) {
    return fmt::format("{}erased stream={} owner={:016x} before={} found=no follow_ups=yes made={}{}", start,
                       id, owner, kWall, kWall, kMark);
  };
  constexpr OwnerId kTorn = 1;
  constexpr OwnerId kWhole = 2;
  constexpr OwnerId kForged = 3;
  const auto check = [&](const std::string& text, bool has_whole_line) {
    std::istringstream log(text);
    const Result<Logged> read = read_logs(log, {0});
    if (!read) return;
    EXPECT_EQ(std::ranges::count(read->erasures, kWhole, &Erasure::owner), has_whole_line) << text;
    for (const Erasure& one : read->erasures)
      EXPECT_TRUE(one.owner != kForged && one.lapses_wall == kWall && one.made_wall == kWall &&
                  one.with_follow_ups)
          << text;
  };
  for (const std::string& line :
       {erasure_of(kTorn), fmt::format("{} at={} after={}", erasure_of(kTorn), kWall, kWall - 1),
        fmt::format("{}cancelled stream={} created={} length=123 restore=45", start, id, kWall),
        fmt::format("{}finished key={:?} request_id={:?}", start, "a\"\\", erasure_of(kForged))}) {
    for (size_t size = 0; size < line.size() && !HasFailure(); ++size) {
      const std::string glued = line.substr(0, size) + erasure_of(kWhole);
      check(line.substr(0, size), false);
      check(glued + "\n", true);
      check(fmt::format("msg={:?} host=\"a\"\n", glued), true);
      check(nlohmann::json{{"log", glued}}.dump(), true);
    }
  }
}

TEST(ErasureLog, ATornTimeIsNoticedEvenIfACollectorEndsItsLine) {
  for (Micros torn = kWall / 10; torn > 0; torn /= 10) {
    std::istringstream unmarked(
        fmt::format("2026-01-02 03:04:05.678 c0 info: erased stream=all owner={:016x} before={}\n", 1, torn));
    EXPECT_FALSE(read_logs(unmarked, {0}));
  }
}

// Takes no line until it is let go.
struct HeldUpSink : spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    going.wait();
    const std::string_view line(message.payload.data(), message.payload.size());
    if (line.starts_with("erased") && ++erasures == 3) has_three_erasures.set_value();
  }
  void flush_() override {}

  std::promise<void> let_go;
  std::future<void> going = let_go.get_future();
  int erasures = 0;
  std::promise<void> has_three_erasures;
};

TEST(ErasureLog, NoOtherLinePushesAnErasureOutOfALogThatIsHeldUp) {
  const auto sink = std::make_shared<HeldUpSink>();
  const auto queue = std::make_shared<spdlog::details::thread_pool>(8, 1);
  const std::shared_ptr<spdlog::logger> usual = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::async_logger>("", sink, queue, spdlog::async_overflow_policy::overrun_oldest));
  for (int round = 0; round < 3; ++round) {
    log_erasure({{1, 2}, 3, kWall});
    for (int line = 0; line < 20000; ++line) spdlog::info("finished");
  }
  sink->let_go.set_value();
  EXPECT_EQ(sink->has_three_erasures.get_future().wait_for(std::chrono::seconds(20)),
            std::future_status::ready);
  spdlog::set_default_logger(usual);
}

}  // namespace
}  // namespace moehub
