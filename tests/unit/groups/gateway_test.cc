#include <gtest/gtest.h>

#include "groups/gossiper.h"
#include "groups/lane_time.h"
#include "groups/lookout.h"
#include "groups/relay.h"
#include "many_groups.h"
#include "protocol/gateway.h"
#include "protocol/time_limits.h"

namespace moehub {
namespace {

constexpr NodeId kGateway = 7;
constexpr uint32_t kReaders = 30;

// A control lane that gives each reader a token every `gap`.
class Control final : public Actor {
 public:
  Control(const ClusterConfig& config, SimLane& lane, GroupId group)
      : lane_(lane), gossiper_(config, lane, lane, delays_, 1, [this, group] {
          return Gossiper::OwnNews{serving_group(group), true, false, health};
        }) {
    start();
  }

  void start() {
    readers.clear();
    lane_.add(*this);
    lane_.add(delays_);
  }

  void on_message(const Envelope& envelope) override {
    gossiper_.on_message(envelope);
    const auto open = [&](const auto& request) {
      if (queues) return queued_.push_back({envelope.from, {request.reader, Refusal::kOverloaded}});
      if (refusal) return lane_.send(envelope.from, Refused{request.reader, *refusal});
      readers[request.reader] = {envelope.from, 0};
      lane_.send(envelope.from, Opened{request.reader});
    };
    envelope.handle<FindKeyed>([&](const FindKeyed& find) {
      lane_.send(envelope.from, KeyedFound{.reader = find.reader, .has_rival = has_rival});
    });
    envelope.handle<Submit>([&](const Submit& submit) {
      if (submit.key.digest == 0 || submit.sent_wall > lane_.wall() - kSecond) return open(submit);
      lane_.send(envelope.from, TooLate{submit.reader, lane_.wall()});
    });
    envelope.handle<Attach>([&](const Attach& attach) {
      told_failed = attach.failed;
      open(attach);
    });
    envelope.handle<Detach>([&](const Detach& detach) { readers.erase(detach.reader); });
    envelope.handle<StatusQuery>(
        [&](const StatusQuery& query) { lane_.send(envelope.from, StatusReply{query.query, "{}"}); });
    envelope.handle<OnBehalf>(
        [&](const OnBehalf& wrapped) { on_message({envelope.from, wrapped.kind, wrapped.body}); });
    envelope.handle<AdminCommand>([&](const AdminCommand& command) {
      if (command.action == AdminAction::kGiveTicket)
        return lane_.send(envelope.from, AdminReply{command.query, AdminOutcome::kDone, "its ticket"});
      ++commands;
      ticket = command.ticket;
      lane_.send(envelope.from, AdminReply{command.query});
    });
  }

  Micros poll() override {
    const uint32_t length = lane_.now() / gap;
    for (auto& [reader, place] : readers) {
      auto& [from, sent] = place;
      if (starved || sent >= length) continue;
      lane_.send(from, Delivered{reader, sent, std::vector<Token>(length - sent)});
      sent = length;
    }
    return std::min(gossiper_.poll(), (length + 1) * gap);
  }

  void refuse_the_queued() {
    queues = false;
    for (const auto& [from, refused] : std::exchange(queued_, {})) lane_.send(from, refused);
  }
  void believe_its_clock() { gossiper_.set_group_time(lane_.wall()); }
  void fail_the_queued() {
    for (const auto& [from, refused] : std::exchange(queued_, {}))
      lane_.send(from, Refused{refused.reader, Refusal::kOutcomeUnknown});
  }
  void send_back_the_queued() {
    for (const auto& [from, refused] : std::exchange(queued_, {}))
      lane_.send(from, TooLate{refused.reader, lane_.wall()});
  }
  void read_ledger() { gossiper_.on_ledger_read(lane_.now(), 0, 0, 0); }
  Census& census() { return gossiper_.census(); }

  Health health{true};
  Micros gap = 10 * kMillisecond;
  bool starved = false;
  bool queues = false;
  bool has_rival = false;
  std::optional<Refusal> refusal;
  std::map<ReaderId, std::pair<Address, uint32_t>> readers;
  NodeId told_failed = 0;
  int commands = 0;
  std::string ticket;  // of the last one

 private:
  SimLane& lane_;
  std::vector<std::pair<Address, Refused>> queued_;
  LinkDelays delays_{lane_, lane_};
  Gossiper gossiper_;
};

class GatewayTest : public testing::Test, public RelayListener, public Actor {
 protected:
  explicit GatewayTest(uint32_t groups = 1) : config_(groups_of_three(groups)) {
    for (uint32_t i = 0; i < 3 * groups; ++i)
      controls_.emplace_back(config_, network_.lane(Address::of(coordinator(i))), i / 3);
    network_.lane(Address::of(kGateway)).add(lookout_);
    lane_.add(relay_);
    lane_.add(time_);
    lane_.add(*this);
    network_.run_for(kSecond);
  }

  void on_moved(ReaderId /*reader*/, const StreamId& /*id*/) override {}
  void on_opened(Opened /*opened*/, Micros /*as_of*/) override {}
  void on_delivered(const Delivered& delivered, Micros /*as_of*/) override {
    Micros& last = token_at_.try_emplace(delivered.reader, lane_.now()).first->second;
    longest_pause_ = std::max(longest_pause_, lane_.now() - std::exchange(last, lane_.now()));
  }
  void on_ended(const Ended& /*ended*/, Micros /*as_of*/) override {}
  void on_refused(const Refused& refused) override { refusals_.push_back(refused.why); }

  void on_message(const Envelope& envelope) override {
    envelope.read(health_);
    envelope.handle<StatusReply>([this](const StatusReply& reply) { status_ = reply; });
    envelope.handle<AdminReply>([this](const AdminReply& reply) { outcome_ = reply.outcome; });
  }
  Micros poll() override { return kNever; }

  void begin_answers(Micros run_for = 3 * kSecond) {
    for (uint64_t reader = 1; reader <= kReaders; ++reader)
      relay_.begin_round(
          trips_.emplace_back(Submit{reader, relay_.place({reader, reader}, std::nullopt, 0)}));
    network_.run_for(run_for);
  }
  std::vector<size_t> shares() const {
    return {controls_[0].readers.size(), controls_[1].readers.size(), controls_[2].readers.size()};
  }
  void expect_all_left_the_first(Micros longest_pause) {
    network_.run_for(kSecond);
    EXPECT_EQ(controls_[1].readers.size(), kReaders / 2);
    EXPECT_EQ(controls_[2].readers.size(), kReaders / 2);
    EXPECT_EQ(controls_[1].told_failed, coordinator(0));
    EXPECT_LE(longest_pause_, longest_pause);
    EXPECT_TRUE(refusals_.empty());
  }
  void expect_nobody_moved() {
    EXPECT_EQ(shares(), std::vector<size_t>(3, kReaders / 3));
    for (const Control& control : controls_) EXPECT_EQ(control.told_failed, 0);
  }

  const ClusterConfig config_;
  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(kGateway, kFirstApiLane));
  Lookout lookout_{config_, lane_, network_.lane(Address::of(kGateway)), 0};
  std::deque<Trip> trips_;
  LaneTime time_{lane_};
  Relay relay_{gateway_table_of(config_), lane_, lane_, *this, 1};
  std::deque<Control> controls_;
  std::map<ReaderId, Micros> token_at_;
  Micros longest_pause_ = 0;
  std::vector<Refusal> refusals_;
  Health health_;
  std::optional<StatusReply> status_;
  std::optional<AdminOutcome> outcome_;
};

class GatewayOfTwoGroups : public GatewayTest {
 protected:
  GatewayOfTwoGroups() : GatewayTest(2) {}
};

TEST_F(GatewayOfTwoGroups, KeepsAGroupThatOnlyItsFileLacks) {
  lookout_.reconfigure(groups_of_three(1));
  EXPECT_FALSE(network_.run_until([&] { return relay_.table().groups.size() != 2; }));
}

TEST_F(GatewayOfTwoGroups, DropsARemovedGroupThatLeavesItsFileBeforeAnyCoordinators) {
  controls_[0].census().remove(1, 0);
  network_.run_for(kSecond);
  lookout_.reconfigure(groups_of_three(1));
  network_.run_for(kMillisecond);
  EXPECT_FALSE(network_.run_until([&] { return relay_.table().groups.size() != 1; }));
}

TEST_F(GatewayTest, LearnsThatLongGapsHaveBecomeUsual) {
  relay_.begin_round(trips_.emplace_back(Submit{1, {1, 1}}));
  network_.run_for(3 * kSecond);
  for (Control& control : controls_) control.gap = 250 * kMillisecond;
  network_.run_for(3 * kSecond);
  network_.on_send = [](Address, const Envelope& sent) { EXPECT_NE(sent.kind, Attach::kKind); };
  network_.run_for(3 * kSecond);
}

TEST_F(GatewayTest, TriesTheOthersAfterALongWaitForRoom) {
  for (Control& control : controls_) control.queues = true;
  relay_.begin_round(trips_.emplace_back(Submit{1, {1, 1}}));
  network_.run_for(10 * kSecond);
  for (Control& control : controls_) control.refuse_the_queued();
  network_.run_for(kSecond);
  EXPECT_TRUE(refusals_.empty());
  EXPECT_TRUE(token_at_.contains(1));
}

TEST_F(GatewayTest, RefusesAKeyedRequestThatEveryCoordinatorIsSlowToFail) {
  for (Control& control : controls_) {
    control.queues = true;
    control.read_ledger();
  }
  ASSERT_TRUE(network_.run_until([&] { return relay_.table().is_whole_for(lane_.now()); }));
  relay_.begin_round(trips_.emplace_back(Submit{.reader = 1, .id = {1, 1}, .idempotent = true, .key = {9}}));
  for (int turn = 0; turn < 3; ++turn) {
    network_.run_for(kSearchLife + 2 * kSecond);
    ASSERT_TRUE(refusals_.empty());
    for (Control& control : controls_) control.fail_the_queued();
  }
  network_.run_for(kSecond);
  EXPECT_EQ(refusals_, std::vector{Refusal::kOutcomeUnknown});
}

TEST_F(GatewayTest, RefusesAKeyedRequestThatKeepsOutwaitingItsSearchButNotAfterOneLongWait) {
  for (Control& control : controls_) {
    control.queues = true;
    control.read_ledger();
  }
  ASSERT_TRUE(network_.run_until([&] { return relay_.table().is_whole_for(lane_.now()); }));
  relay_.begin_round(trips_.emplace_back(Submit{.reader = 1, .id = {1, 1}, .idempotent = true, .key = {9}}));
  for (const Micros wait : {3 * kLongestHoldUp + kSecond, kSearchLife + kSecond}) {
    network_.run_for(wait);
    ASSERT_TRUE(refusals_.empty());
    for (Control& control : controls_) control.send_back_the_queued();
  }
  network_.run_for(kSecond);
  EXPECT_EQ(refusals_, std::vector{Refusal::kUnavailable});
}

TEST_F(GatewayTest, AWaitForARivalDoesNotCountAsGoingRound) {
  for (Control& control : controls_) {
    control.queues = control.has_rival = true;
    control.read_ledger();
  }
  ASSERT_TRUE(network_.run_until([&] { return relay_.table().is_whole_for(lane_.now()); }));
  relay_.begin_round(trips_.emplace_back(Submit{.reader = 1, .id = {1, 1}, .idempotent = true, .key = {9}}));
  network_.run_for(2 * kLongestHoldUp);
  for (Control& control : controls_) control.has_rival = false;
  network_.run_for(kLongestHoldUp + kSecond);
  for (Control& control : controls_) {
    control.queues = false;
    control.send_back_the_queued();
  }
  network_.run_for(kSecond);
  EXPECT_TRUE(refusals_.empty());
  EXPECT_TRUE(token_at_.contains(1));
}

TEST_F(GatewayTest, TellsTheCoordinatorsTimeWhileItsClockIsFarOff) {
  const SimLane& coordinators_lane = network_.lane(Address::of(coordinator(0)));
  for (const Micros skew : {-3 * 86'400 * kSecond, 3600 * kSecond, Micros{0}}) {
    network_.set_wall_skew(kGateway, skew);
    network_.run_for(kSecond);
    EXPECT_LT(std::abs(time_.wall().value_or(0) - coordinators_lane.wall()), 100 * kMillisecond);
  }
}

TEST_F(GatewayTest, KeepsARightClockThoughOneCoordinatorServesWithAWrongOne) {
  for (uint32_t i = 0; i < 3; ++i) {
    network_.set_wall_skew(coordinator(i), 86'400 * kSecond);
    controls_[i].believe_its_clock();
    EXPECT_FALSE(network_.run_until([&] { return time_.wall().value_or(0) != lane_.wall(); }, 2 * kSecond));
    network_.set_wall_skew(coordinator(i), 0);
    controls_[i].believe_its_clock();
    network_.run_for(kSecond);
  }
}

TEST_F(GatewayTest, NeverTellsTheTimeOfAWrongClockThatItSharesWithACoordinator) {
  const SimLane& right = network_.lane(Address::of(coordinator(1)));
  const auto is_wrong = [&] {
    return std::abs(time_.wall().value_or(right.wall()) - right.wall()) > kSecond;
  };
  for (const Micros skew : {86'400 * kSecond, Micros{0}, -3600 * kSecond}) {
    for (const NodeId node : {kGateway, coordinator(0)}) network_.set_wall_skew(node, skew);
    EXPECT_FALSE(network_.run_until(is_wrong, 2 * kSecond));
    EXPECT_TRUE(time_.wall());
  }
}

TEST_F(GatewayTest, CorrectsAWrongClockByTheMajority) {
  network_.set_wall_skew(kGateway, -3600 * kSecond);
  network_.set_wall_skew(coordinator(0), 86'400 * kSecond);
  controls_[0].believe_its_clock();
  network_.run_for(kSecond);
  EXPECT_LT(std::abs(time_.wall().value_or(0) - network_.lane(Address::of(coordinator(1))).wall()),
            100 * kMillisecond);
}

TEST_F(GatewayTest, LeavesAKilledCoordinatorAtOnce) {
  begin_answers();
  network_.crash(coordinator(0));
  expect_all_left_the_first(20 * kMillisecond);
}

TEST_F(GatewayTest, LeavesAFrozenOneWithinTensOfMilliseconds) {
  begin_answers();
  network_.pause(coordinator(0));
  expect_all_left_the_first(60 * kMillisecond);
}

TEST_F(GatewayTest, LeavesOneThatAnswersButMakesNoTokens) {
  begin_answers();
  controls_[0].starved = true;
  expect_all_left_the_first(250 * kMillisecond);
}

TEST_F(GatewayTest, LeavesADrainingOneBeforeItIsSentAway) {
  begin_answers();
  controls_[0].health.serving = false;
  expect_all_left_the_first(20 * kMillisecond);
  EXPECT_TRUE(controls_[0].readers.empty());
}

TEST_F(GatewayTest, TroubleThatAllShareMovesNobody) {
  begin_answers();
  for (const bool out : {true, false}) {
    for (Control& control : controls_) {
      control.starved = out;
      control.health.serving = !out;
      network_.run_for((out ? 30 : 400) * kMillisecond);
    }
    network_.run_for(5 * kSecond);
    EXPECT_EQ(health_.serving, !out);
  }
  expect_nobody_moved();
}

TEST_F(GatewayTest, ItsOwnPauseMovesNobody) {
  begin_answers();
  network_.pause(kGateway);
  network_.run_for(700 * kMillisecond);
  network_.resume(kGateway);
  network_.run_for(kSecond);
  expect_nobody_moved();
}

TEST_F(GatewayTest, ASlowModelOverLongLinksMovesNobody) {
  network_.set_delay({.least = 40 * kMillisecond, .jitter = 10 * kMillisecond});
  for (Control& control : controls_) control.gap = 900 * kMillisecond;
  controls_[1].gap = 700 * kMillisecond;
  begin_answers(30 * kSecond);
  expect_nobody_moved();
}

TEST_F(GatewayTest, AnswersOutliveEveryCoordinatorUntilTheyStall) {
  begin_answers();
  for (const uint32_t number : {0, 1, 2}) network_.crash(coordinator(number));
  network_.run_for(20 * kSecond);
  EXPECT_FALSE(health_.serving);
  controls_[2].start();
  network_.run_for(kSecond);
  EXPECT_EQ(controls_[2].readers.size(), kReaders);
  EXPECT_TRUE(refusals_.empty());
  network_.crash(coordinator(2));
  network_.run_for(config_.settings.stall_timeout + kSecond);
  EXPECT_EQ(refusals_, std::vector(kReaders, Refusal::kStalled));
}

TEST_F(GatewayTest, NewRequestsGoWhereThereIsRoom) {
  controls_[0].refusal = controls_[1].refusal = Refusal::kOverloaded;
  begin_answers();
  EXPECT_EQ(controls_[2].readers.size(), kReaders);
}

TEST_F(GatewayTest, AFullClusterSaysSoAlsoWithACoordinatorDown) {
  begin_answers();
  network_.crash(coordinator(0));
  network_.run_for(kSecond);
  controls_[1].refusal = controls_[2].refusal = Refusal::kOverloaded;
  relay_.begin_round(trips_.emplace_back(Submit{99}));
  network_.run_for(100 * kMillisecond);
  EXPECT_EQ(refusals_, std::vector{Refusal::kOverloaded});
}

TEST_F(GatewayTest, TheStatusComesFromAnyCoordinatorThatAnswers) {
  for (const uint32_t number : {0, 1, 2}) {
    network_.pause(coordinator(number));
    status_.reset();
    lane_.send(Address::of(kGateway), StatusQuery{number});
    network_.run_for(2 * kSecond);
    EXPECT_EQ(status_.value().query, number);
    EXPECT_EQ(status_.value().json, number == 2 ? "" : "{}");
  }
}

TEST_F(GatewayTest, ACommandIsNotSentAgainWhileItsFirstCopyMayBeCarriedOut) {
  for (const uint32_t frozen : {0, 1, 2}) {
    network_.pause(coordinator(frozen));
    lane_.send(Address::of(kGateway), AdminCommand{1, AdminAction::kDrain, "c1"});
    network_.run_for(10 * kSecond);
    network_.resume(coordinator(frozen));
    network_.run_for(3 * kSecond);
    EXPECT_EQ(controls_[0].commands + controls_[1].commands + controls_[2].commands, frozen + 1);
  }
}

TEST_F(GatewayTest, ADeclarationThatAFrozenCoordinatorHeldDoesNothing) {
  const auto declare = [this] {
    lane_.send(Address::of(kGateway), AdminCommand{1, AdminAction::kDeclareLost, "c1"});
    network_.run_for(10 * kSecond);
  };
  for (const uint32_t number : {0, 1, 2}) network_.pause(coordinator(number));
  declare();
  EXPECT_EQ(outcome_, AdminOutcome::kUnavailable);
  for (const uint32_t number : {0, 1, 2}) network_.resume(coordinator(number));
  network_.run_for(3 * kSecond);
  EXPECT_EQ(controls_[0].commands + controls_[1].commands + controls_[2].commands, 0);
  declare();
  EXPECT_EQ(outcome_, AdminOutcome::kDone);
  EXPECT_EQ(controls_[0].ticket + controls_[1].ticket + controls_[2].ticket, "its ticket");
}

class GatewayToGroupsTest : public GatewayTest {
 protected:
  GatewayToGroupsTest() : GatewayTest(3) { network_.run_for(3 * kSecond); }
};

TEST_F(GatewayToGroupsTest, CorrectsItsClockWhileOneOfEachGroupDoesNotServe) {
  for (uint32_t away = 0; away < 3; ++away) {
    for (uint32_t i = 0; i < controls_.size(); ++i) controls_[i].health.serving = i % 3 != away;
    network_.set_wall_skew(kGateway, 0);
    network_.run_for(kSecond);
    network_.set_wall_skew(kGateway, 3600 * kSecond);
    network_.run_for(kSecond);
    EXPECT_LT(std::abs(time_.wall().value_or(0) - network_.lane(Address::of(coordinator(0))).wall()),
              100 * kMillisecond);
  }
}

TEST_F(GatewayToGroupsTest, ACommandGoesToItsNodesGroup) {
  lane_.send(Address::of(kGateway), AdminCommand{1, AdminAction::kDrain, "c7"});
  network_.run_for(kSecond);
  EXPECT_EQ(outcome_, AdminOutcome::kDone);
  EXPECT_EQ(controls_[6].commands + controls_[7].commands + controls_[8].commands, 1);
}

TEST_F(GatewayToGroupsTest, ItServesOnWhenTheGroupThatInformsItIsLost) {
  for (const uint32_t number : {0, 1, 2}) network_.crash(coordinator(number));
  network_.run_for(100 * kMillisecond);
  EXPECT_TRUE(health_.serving);
  begin_answers(10 * kSecond);
  EXPECT_TRUE(health_.serving);
  EXPECT_EQ(token_at_.size(), kReaders);
}

}  // namespace
}  // namespace moehub
