#include <algorithm>
#include <cmath>
#include <random>

#include <gtest/gtest.h>

#include "load/event_scanner.h"
#include "load/meter.h"
#include "load/server_figures.h"

namespace moehub {
namespace {

TEST(HistogramTest, MergedQuantilesAreAtMostOnePercentHigh) {
  std::mt19937_64 random(1);
  std::vector<Micros> values(10'000);
  std::array<Histogram, 2> halves;
  for (Micros& value : values) {
    value = static_cast<Micros>(random() >> (32 + random() % 32));
    halves[random() % 2].add(value);
  }
  halves[0].merge(halves[1]);
  std::ranges::sort(values);
  for (const double fraction : {0.01, 0.25, 0.5, 0.99, 0.999, 1.0}) {
    const Micros exact = values[static_cast<size_t>(std::ceil(fraction * 10'000)) - 1];
    EXPECT_GE(halves[0].quantile(fraction), exact);
    EXPECT_LE(halves[0].quantile(fraction), exact + exact / 100);
  }
}

TEST(EventScannerTest, FindsTheSameEventsWhereverTheTextIsCut) {
  const std::string text =
      ": waiting\n\n"
      R"(data: {"choices":[{"text":"\"token_index\":9","token_ids":[41],"finish_reason":null}],"token_index":3})"
      "\n\n"
      R"(data: {"token_index": 4, "choices": [{"token_ids": [42], "finish_reason": "length"}]})"
      "\r\n\r\ndata: [DONE]\n\n";
  for (size_t cut = 0; cut <= text.size(); ++cut) {
    std::vector<StreamEvent> events;
    std::string_view unread(text.data(), cut);
    while (const auto event = scan_event(unread)) events.push_back(*event);
    unread = std::string_view(text).substr(cut - unread.size());
    while (const auto event = scan_event(unread)) events.push_back(*event);
    ASSERT_EQ(events.size(), 3);
    EXPECT_EQ(std::tuple(events[0].index, events[0].token, events[0].finish),
              std::tuple(3, 41, Finish::kNone));
    EXPECT_EQ(std::tuple(events[1].index, events[1].token, events[1].finish),
              std::tuple(4, 42, Finish::kLength));
    EXPECT_EQ(events[2].kind, StreamEvent::Kind::kDone);
  }
}

TEST(EventScannerTest, TellsASavedEndingFromAResumableError) {
  std::string_view text =
      "data: {\"error\":{\"code\":\"stalled\",\"resumable\":true}}\n\n"
      "data: {\"error\":{\"code\":\"cancelled\",\"resumable\":false}}\n\n";
  EXPECT_EQ(scan_event(text)->finish, Finish::kNone);
  EXPECT_EQ(scan_event(text)->finish, Finish::kCancelled);
}

class MeterTest : public testing::Test {
 protected:
  RunState state{.measure_from = 1000};
  Meter meter{state};
  const Figures& figures = meter.figures();
};

TEST_F(MeterTest, LeavesOutTheWarmUpButNotAGapThatSpansItsEnd) {
  AnswerTiming answer;
  for (const Micros at : {100, 200, 1100, 1110}) meter.on_token(answer, at);
  EXPECT_EQ(figures.tokens, 2);
  EXPECT_EQ(figures.gaps.max, 900);
  EXPECT_EQ(figures.first_token_waits.count, 0);
}

TEST_F(MeterTest, CountsAPauseThatOutlastsTheRun) {
  AnswerTiming answer{.asked_at = 1000};
  meter.on_token(answer, 1100);
  state.stop_at = 5000;
  meter.on_answer_over(answer, 6000, false);
  EXPECT_EQ(figures.first_token_waits.max, 100);
  EXPECT_EQ(figures.gaps.max, 3900);
}

TEST_F(MeterTest, SeparatesAFaultsVictimsFromItsBystanders) {
  AnswerTiming victim{.endpoint = 0};
  AnswerTiming bystander{.endpoint = 1};
  meter.on_token(victim, 2000);
  meter.on_token(bystander, 2000);
  meter.on_fault({"kill c0", 2010, 0});
  victim.broken_at = 2020;
  victim.endpoint = 1;
  meter.on_token(bystander, 2030);
  meter.on_token(victim, 2500);
  EXPECT_EQ(figures.faults[0].longest_pause, 500);
  EXPECT_EQ(figures.faults[0].bystander_gaps.max, 30);
}

TEST(ServerFiguresTest, ARestartedCoordinatorCountsFromItsStartUnlessAPeerSawMore) {
  const auto sample = [](size_t endpoint, double tokens, double bytes) {
    return StatusSample{
        .endpoint = endpoint,
        .figures = {.layout = "spans", .counters = {{"/tokens", tokens}, {"/link_bytes", bytes}}}};
  };
  const std::vector before{sample(0, 100, 9000), sample(1, 100, 9000)};
  EXPECT_EQ(status_difference(before, {sample(0, 30, 600), sample(1, 150, 9500)}).counter("/tokens"), 50);

  const ServerFigures all_restarted = status_difference(before, {sample(0, 30, 600), sample(1, 20, 400)});
  EXPECT_EQ(all_restarted.layout, "spans");
  EXPECT_EQ(all_restarted.counter("/tokens"), 30);
  EXPECT_EQ(status_difference(before, {sample(0, 200, 4000)}).ratio("/link_bytes", "/tokens"), 20);
}

}  // namespace
}  // namespace moehub
