// A gateway's API lane and control lane, across a link to three coordinators that the test plays.

#include <gtest/gtest-spi.h>

#include "groups/gossiper.h"
#include "groups/lookout.h"
#include "protocol/gateway.h"
#include "unit/api/server_fixture.h"
#include "unit/groups/many_groups.h"

namespace moehub {
namespace {

constexpr NodeId kGateway = 7;
constexpr Micros kTokenGap = 50 * kMillisecond;
constexpr uint32_t kTokens = 400;

struct Group {
  bool erased = false;
  bool is_full = false;
  bool is_paused = false;
  NodeId last_asked = 0;
  uint32_t attaches = 0;
  std::vector<Submit> submits;
};

// Makes one stream's tokens at a steady pace.
class PlayedCoordinator final : public Actor {
 public:
  PlayedCoordinator(const ClusterConfig& config, SimLane& lane, Group& group)
      : lane_(lane), group_(group), gossiper_(config, lane, lane, delays_, 1, [] {
          return Gossiper::OwnNews{serving_group(0), true, false, {true}};
        }) {
    lane.add(gossiper_);
    lane.add(*this);
  }

  void on_message(const Envelope& envelope) override {
    envelope.handle<OnBehalf>(
        [&](const OnBehalf& wrapped) { on_message({envelope.from, wrapped.kind, wrapped.body}); });
    envelope.handle<Submit>([&](const Submit& submit) {
      group_.submits.push_back(submit);
      group_.last_asked = lane_.self().node();
      client_ = envelope.from;
      if (group_.is_full) {
        queued_[submit.reader] = lane_.now() + Settings().queue_timeout;
        return;
      }
      lane_.send(client_, Opened{reader_ = submit.reader, submit.id, submit.request});
    });
    envelope.handle<Attach>([&](const Attach& attach) {
      ++group_.attaches;
      lane_.send(envelope.from, Refused{attach.reader, Refusal::kNotFound});
    });
    envelope.handle<AskWhichErased>([&](const AskWhichErased& question) {
      FoundErased answer{.asked_at = question.asked_at, .speaker = lane_.self().node()};
      for (const HeldStream& held : question.streams)
        (group_.erased ? answer.ids : answer.kept).push_back(held.id);
      lane_.send(envelope.from, answer);
    });
  }

  Micros poll() override {
    while (!queued_.empty() && queued_.begin()->second <= lane_.now())
      lane_.send(client_, Refused{queued_.extract(queued_.begin()).key(), Refusal::kOverloaded});
    if (reader_ == 0 || group_.is_paused) return lane_.now() + kTokenGap;
    if (lane_.now() < next_token_at_) return next_token_at_;
    if (group_.erased) {
      lane_.send(client_, Refused{std::exchange(reader_, 0), Refusal::kNotFound});
    } else if (sent_ < kTokens) {
      lane_.send(client_,
                 Delivered{reader_, sent_, {300}, sent_ + 1 == kTokens ? Finish::kLength : Finish::kNone});
      ++sent_;
    } else {
      lane_.send(client_, Ended{std::exchange(reader_, 0), Finish::kLength, kTokens});
    }
    return next_token_at_ = lane_.now() + kTokenGap;
  }

 private:
  SimLane& lane_;
  Group& group_;
  LinkDelays delays_{lane_, lane_};
  Gossiper gossiper_;
  Address client_;
  std::map<ReaderId, Micros> queued_;
  ReaderId reader_ = 0;
  uint32_t sent_ = 0;
  Micros next_token_at_ = 0;
};

class GatewayLane : public testing::Test {
 protected:
  GatewayLane() {
    for (uint32_t i = 0; i < 3; ++i)
      coordinators_.emplace_back(config_, network_.lane(Address::of(coordinator(i))), group_);
    control_lane_.add(lookout_);
    lane_.add(server_);
  }

  ClientPtr call(const std::string& method, const std::string& path, const nlohmann::json& body = {}) {
    auto client = std::make_shared<FakeClient>();
    server_.handle({.method = method, .path = path, .body = body.dump()}, client);
    return client;
  }
  ClientPtr ask(const std::string& tier = "auto") {
    return call("POST", "/v1/completions",
                {{"prompt", "hello"}, {"service_tier", tier}, {"max_tokens", kTokens}, {"stream", true}});
  }
  // In seconds, by the coordinators' clocks.
  int64_t error_of_created(const ClientPtr& client) {
    const Micros wall = network_.lane(Address::of(coordinator(0))).wall();
    EXPECT_TRUE(network_.run_until([&] { return !client->events().empty(); }));
    return std::abs(client->events().at(0)["created"].get<int64_t>() - wall / kSecond);
  }
  // Little by little, as when a link's queue fills, so that no coordinator is ever silent.
  void slow_down_the_way_back() {
    for (Micros delay = 0; delay <= 3 * kSecond; delay += 10 * kMillisecond) {
      for (uint32_t i = 0; i < 3; ++i) network_.set_delay(coordinator(i), kGateway, {delay, 0});
      network_.run_for(20 * kMillisecond);
    }
  }

  const ClusterConfig config_ = groups_of_three(1);
  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(kGateway, kFirstApiLane));
  SimLane& control_lane_ = network_.lane(Address::of(kGateway));
  Group group_;
  std::deque<PlayedCoordinator> coordinators_;
  Lookout lookout_{config_, control_lane_, control_lane_, 1};
  ApiServer server_{
      std::make_shared<Front>(ApiOptions{.groups = gateway_table_of(config_)},
                              Catalogue::of_one({*find_preset("tiny"), 0, Tokenizer::synthetic()}),
                              Keyring::open({}).value()),
      lane_,
      lane_,
      {[](const OffloadedJob& job) {
         job.work();
         job.finish();
         return true;
       },
       [] { return 0U; }}};
};

TEST_F(GatewayLane, ItsFirstRequestWaitsForTheTime) {
  network_.set_wall_skew(kGateway, 3 * 3600 * kSecond);
  EXPECT_LE(error_of_created(ask()), 1);
}

TEST_F(GatewayLane, SoDoesOneThatComesJustAfterItsClockHasJumped) {
  network_.run_for(kSecond);
  network_.set_wall_skew(kGateway, -3 * 3600 * kSecond);
  EXPECT_LE(error_of_created(ask()), 1);
}

TEST_F(GatewayLane, WithAWrongClockAndNoMajorityItReadsButBeginsNothing) {
  network_.set_wall_skew(kGateway, 3 * 3600 * kSecond);
  for (const uint32_t number : {1, 2}) network_.cut(kGateway, coordinator(number));
  const ClientPtr asking = ask();
  const ClientPtr reading = call("GET", "/v1/streams/" + StreamId{1, 2}.in_group(0).to_string());
  network_.run_for(kSecond / 2);
  EXPECT_EQ(reading->response.status, 404);
  EXPECT_EQ(call("GET", "/health")->response.status, 200);

  network_.run_for(3 * kSecond);
  EXPECT_EQ(asking->response.status, 503);
  EXPECT_TRUE(group_.submits.empty());
  EXPECT_EQ(call("GET", "/health")->response.status, 503);
}

TEST_F(GatewayLane, TokensThatASlowLinkHeldUpDoNotOutlastAnErasure) {
  const ClientPtr client = ask();
  network_.run_for(kSecond);
  slow_down_the_way_back();
  group_.erased = true;
  network_.run_for(2 * kSecond);
  const size_t events = client->events().size();
  ASSERT_FALSE(client->complete);
  network_.run_for(2 * kSecond);
  EXPECT_EQ(client->events().back()["error"]["code"], "stream_not_found");
  EXPECT_EQ(client->events().size(), events + 1);
}

TEST_F(GatewayLane, ButAllComeOnceTheLinkRecoversIfTheStreamIsKept) {
  const ClientPtr client = ask();
  network_.run_for(kSecond);
  slow_down_the_way_back();
  network_.set_delay({});
  ASSERT_TRUE(network_.run_until([&] { return client->complete; }, 30 * kSecond));
  EXPECT_EQ(client->events().size(), kTokens + 1);
  EXPECT_EQ(client->events().back(), "[DONE]");
}

TEST_F(GatewayLane, AFlexRequestWaitsOnPastItsCoordinatorsDeathAndItsOutcomeStaysUnknown) {
  group_.is_full = true;
  const ClientPtr client = ask("flex");
  network_.run_for(5 * kSecond);
  network_.crash(group_.last_asked);
  network_.run_for(Settings().deadline - 10 * kSecond);
  ASSERT_FALSE(client->complete);
  network_.run_for(20 * kSecond);
  EXPECT_EQ(client->json()["error"]["code"], "outcome_unknown");
}

TEST_F(GatewayLane, ACoordinatorIsNotLeftForItsPausedFlexStreams) {
  const ClientPtr client = ask("flex");
  network_.run_for(10 * kSecond);
  group_.is_paused = true;
  network_.run_for(5 * kSecond);
  EXPECT_EQ(group_.attaches, 0);
  EXPECT_FALSE(client->complete);
}

TEST_F(GatewayLane, AReaderThatAwaitsAMajoritysWordGetsKeepAlivesAndNoTokens) {
  const ClientPtr client = ask();
  client->can_pause = true;
  network_.run_for(kTokens * kTokenGap - 7 * kSecond);
  slow_down_the_way_back();
  network_.run_for(8 * kSecond);
  const size_t events = client->events().size();
  const size_t bytes = client->response.body.size();
  network_.run_for(11 * kSecond);
  ASSERT_FALSE(client->complete);
  EXPECT_TRUE(client->paused.expired());
  EXPECT_GT(client->response.body.size(), bytes);
  EXPECT_EQ(client->events().size(), events);
}

TEST_F(GatewayLane, SoDoesOneThatWasBehindWhenItsPauseBegan) {
  const ClientPtr client = ask();
  client->can_pause = true;
  network_.run_for(kTokens * kTokenGap - 7 * kSecond);
  client->stalled = true;
  slow_down_the_way_back();
  network_.run_for(8 * kSecond);
  client->stalled = false;
  const size_t bytes = client->response.body.size();
  const size_t events = client->events().size();
  network_.run_for(11 * kSecond);
  ASSERT_FALSE(client->complete);
  EXPECT_TRUE(client->paused.expired());
  EXPECT_GT(client->response.body.size(), bytes);
  EXPECT_EQ(client->events().size(), events);
}

// Expected to fail; see journal/bugs/paused-reader-gets-no-keep-alives.md.
TEST_F(GatewayLane, OneThatIsBehindInItsLastEventsShouldNotBePausedWhole) {
  const ClientPtr client = ask();
  client->can_pause = true;
  client->on_complete = [&] { client->stalled = true; };
  ASSERT_TRUE(network_.run_until([&] { return client->complete; }, kTokens * kTokenGap + 5 * kSecond));
  slow_down_the_way_back();
  network_.run_for(19 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(client->paused.expired()), "paused");
}

}  // namespace
}  // namespace moehub
