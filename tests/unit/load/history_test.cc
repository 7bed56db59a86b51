#include "load/history.h"

#include <unistd.h>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "load/history_file.h"

namespace moehub {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr StreamId kStream{1, 2};

// Reads [from, to) of the right answer, a token every 10 us.
Exchange reading(Verb verb, Micros started, uint32_t from, uint32_t to, Outcome outcome,
                 Finish finish = Finish::kNone) {
  Exchange exchange{.verb = verb,
                    .stream = kStream,
                    .from = from,
                    .started = started,
                    .acknowledged = started + 5,
                    .ended = started + 90,
                    .outcome = outcome,
                    .finish = finish};
  for (uint32_t i = from; i < to; ++i) exchange.tokens.push_back({i, 100 + i, started + 10 * (i - from + 1)});
  return exchange;
}

// A stream that broke after two of its five tokens, was resumed, and was read again at the end.
class HistoryTest : public testing::Test {
 protected:
  std::vector<Rule> broken_rules() const {
    std::vector<Rule> rules;
    for (const Violation& violation : check_history(history, [this](uint32_t) { return &expected; })) {
      rules.push_back(violation.rule);
    }
    return rules;
  }

  ExpectedAnswer expected{{100, 101, 102, 103, 104}, Finish::kLength};
  History history{.requests = {R"({"prompt":"a \"b\"\n"})"},
                  .exchanges = {reading(Verb::kSubmit, 100, 0, 2, Outcome::kBroken),
                                reading(Verb::kResume, 200, 2, 5, Outcome::kEnded, Finish::kLength),
                                reading(Verb::kAudit, 300, 0, 5, Outcome::kEnded, Finish::kLength)},
                  .audited = true};
  Exchange& submit = history.exchanges[0];
  Exchange& resume = history.exchanges[1];
  Exchange& audit = history.exchanges[2];
};

TEST_F(HistoryTest, AcceptsAResumedStream) { EXPECT_THAT(broken_rules(), IsEmpty()); }

TEST_F(HistoryTest, CatchesASkippedToken) {
  resume.tokens.erase(resume.tokens.begin());
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kOrder));
}

TEST_F(HistoryTest, CatchesARepeatedToken) {
  resume.tokens.insert(resume.tokens.begin(), submit.tokens.back());
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kOrder));
}

TEST_F(HistoryTest, CatchesSwappedTokens) {
  std::swap(submit.tokens[0], submit.tokens[1]);
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kOrder));
}

TEST_F(HistoryTest, CatchesAChangedTokenWithoutAReference) {
  audit.tokens[1].token = 7;
  const std::vector<Violation> violations = check_history(history, [](uint32_t) { return nullptr; });
  ASSERT_EQ(violations.size(), 1);
  EXPECT_THAT(violations[0].to_string(), HasSubstr("unchanged"));
}

TEST_F(HistoryTest, CatchesEachDifferenceFromTheReference) {
  for (const ExpectedAnswer& other : {ExpectedAnswer{{100, 101, 102, 7, 104}, Finish::kLength},
                                      ExpectedAnswer{{100, 101, 102, 103}, Finish::kLength},
                                      ExpectedAnswer{{100, 101, 102, 103, 104, 105}, Finish::kLength},
                                      ExpectedAnswer{{100, 101, 102, 103, 104}, Finish::kStop}}) {
    expected = other;
    EXPECT_THAT(broken_rules(), ElementsAre(Rule::kReference));
  }
}

TEST_F(HistoryTest, CatchesALostRequestUnlessItMayHaveExpired) {
  audit = reading(Verb::kAudit, 300, 0, 0, Outcome::kNotFound);
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kSaved));
  history.retention = 150;
  EXPECT_THAT(broken_rules(), IsEmpty());
}

TEST_F(HistoryTest, CatchesAnExpiryThatComesTooSoonAfterTheEnding) {
  audit = reading(Verb::kAudit, 300, 0, 0, Outcome::kNotFound);
  history.retention = 150;
  history.kept_until[kStream] = audit.ended + 1;
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kSaved));
  history.kept_until[kStream] = audit.ended;
  EXPECT_THAT(broken_rules(), IsEmpty());
}

TEST_F(HistoryTest, CatchesARequestThatIsLostBeforeItsErasure) {
  audit = reading(Verb::kAudit, 300, 0, 0, Outcome::kNotFound);
  history.erasures[kStream] = 400;
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kSaved));
  history.erasures[kStream] = 350;
  EXPECT_THAT(broken_rules(), IsEmpty());
}

TEST_F(HistoryTest, CatchesACancelThatDropsDeliveredTokens) {
  resume = reading(Verb::kResume, 200, 2, 2, Outcome::kEnded, Finish::kCancelled);
  audit = reading(Verb::kAudit, 300, 0, 2, Outcome::kEnded, Finish::kCancelled);
  EXPECT_THAT(broken_rules(), IsEmpty());
  audit.tokens.pop_back();
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kSaved));
}

TEST_F(HistoryTest, CatchesTwoEndings) {
  resume.finish = Finish::kCancelled;
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kOneEnding));
  audit.finish = Finish::kCancelled;
  resume.tokens.pop_back();
  EXPECT_THAT(broken_rules(), Contains(Rule::kOneEnding));
}

TEST_F(HistoryTest, CatchesAnAcknowledgementWithoutAMajority) {
  history.outages = {{Outage::Kind::kNoLayer, 50, 108}};
  EXPECT_THAT(broken_rules(), IsEmpty());
  history.outages[0].kind = Outage::Kind::kNoMajority;
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kOutage));
}

TEST_F(HistoryTest, CatchesANewStreamsTokenWithoutALayer) {
  history.outages = {{Outage::Kind::kNoLayer, 50, 115}};
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kOutage));
}

TEST_F(HistoryTest, AllowsOnlyTokensInFlightIntoAnOutage) {
  history.outages = {{Outage::Kind::kNoMajority, 206, 280, 235}};
  EXPECT_THAT(broken_rules(), IsEmpty());
  history.outages[0].quiet_from = 225;
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kOutage));
  resume.read_slowly = true;
  EXPECT_THAT(broken_rules(), IsEmpty());
}

TEST_F(HistoryTest, CatchesSilence) {
  submit.outcome = Outcome::kSilent;
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kNeverSilent));
}

TEST_F(HistoryTest, CatchesAStreamThatNeverEnds) {
  audit = reading(Verb::kAudit, 300, 0, 3, Outcome::kRefused);
  EXPECT_THAT(broken_rules(), ElementsAre(Rule::kNeverSilent));
}

TEST_F(HistoryTest, SurvivesAFileAndNoticesOneCutShort) {
  const std::filesystem::path path = testing::TempDir() + "history-" + std::to_string(getpid());
  history.outages = {{Outage::Kind::kNoLayer, 1, 2}};
  ASSERT_TRUE(write_history(history, path));
  History read;
  ASSERT_TRUE(read_history(path, read));
  EXPECT_EQ(read, history);
  ASSERT_TRUE(read_history(path, read));
  EXPECT_EQ(read.exchanges.back().request, 1);

  for (size_t size = file_size(path) - 1; size-- > 0;) {
    resize_file(path, size);
    History cut;
    EXPECT_FALSE(read_history(path, cut)) << size;
  }
  remove(path);
}

}  // namespace
}  // namespace moehub
