// What a coordinator does with requests that no parser made, and with more than its links can take.

#include <gmock/gmock.h>

#include "base/probe.h"
#include "coordinator/serving/stream_service.h"
#include "support/memory_store.h"
#include "support/room_giver.h"
#include "support/sim_network.h"
#include "text/request_check.h"

namespace moehub {
namespace {

constexpr StreamId kStream{1, 2};
constexpr OwnerId kOwner = 7;
TokenLimits limits() { return {.vocabulary = 100, .context_limit = 1 << 17}; }

Request plain_request() { return {{.prompt = {1}, .max_tokens = 10}, kOwner}; }

// A lone coordinator whose hub computes nothing, and whose way to its API lane empties only when told to.
class CoordinatorBounds : public testing::Test, private Actor, private Transport {
 protected:
  void start(const TokenLimits& token_limits = limits()) {
    network_.crash(1);
    service_.reset();
    StreamOptions options{.members = {1}, .models = {{0, token_limits}}};
    options.settings.hub_lanes = 1;
    store_.emplace(disk_, control_, 1);
    service_.emplace(options, control_, static_cast<Transport&>(*this), *store_, network_.random()());
    control_.add(*this);
    control_.add(*service_);
    hub_.emplace(network_.lane(Address::of(1, kFirstHubLane)));
    room_.emplace(network_.lane(Address::of(1, kFirstHubLane)));
    network_.run_for(2 * kSecond);
  }

  template <typename Message>
  void ask(const Message& message) {
    api_.send(control_.self(), message);
    network_.run_for(100 * kMillisecond);
  }

  SimNetwork network_;
  SimLane& control_ = network_.lane(Address::of(1));
  SimLane& api_ = network_.lane(Address::of(9, kFirstApiLane));
  Mailbox mail_{api_};
  std::optional<Mailbox> hub_;
  std::optional<RoomGiver> room_;
  MemoryDisk disk_;
  std::optional<MemoryStore> store_;
  std::optional<StreamService> service_;
  size_t on_its_way_ = 0;

 private:
  void on_message(const Envelope& /*envelope*/) override {}
  Micros poll() override {
    service_->set_condition(assess_condition(service_->replica().health(), "", false));
    return control_.now() + 50 * kMillisecond;
  }
  Address self() const override { return control_.self(); }
  void send_bytes(Address to, MessageKind kind, ByteView body) override {
    if (to == api_.self()) on_its_way_ += body.size();
    control_.send_bytes(to, kind, body);
  }
  size_t backlog(Address /*peer*/) const override { return on_its_way_; }
};

TEST_F(CoordinatorBounds, SavesNoRequestThatTheParserWouldRefuse) {
  const std::function<void(Request&)> spoilers[] = {
      [](Request& request) { request.generation.prompt = {}; },
      [](Request& request) { request.generation.prompt = {100}; },
      [](Request& request) { request.generation.max_tokens = 0; },
      [](Request& request) { request.generation.max_tokens = UINT32_MAX; },
      [](Request& request) { request.generation.sampling.top_p = 0; },
      [](Request& request) { request.generation.sampling.temperature = UINT32_MAX; },
      [](Request& request) { request.generation.stop = {""}; },
      [](Request& request) { request.generation.extras = Extras{.repetition_penalty = 0}; },
      [](Request& request) { request.generation.extras = Extras{.biases = {{100, 1}}}; },
      [](Request& request) { request.generation.extras = Extras{.top_logprobs = INT32_MAX}; },
      [](Request& request) { request.retention = -1; },
      [](Request& request) { request.presentation.resize(kMaxRequestBytes); }};
  start();
  for (const auto& spoil : spoilers) {
    Request request = plain_request();
    spoil(request);
    ask(Submit{1, kStream, request});
  }
  EXPECT_EQ(mail_.count<Refused>(), std::size(spoilers));
  EXPECT_FALSE(service_->replica().holds(kStream));
  ask(Submit{1, kStream, plain_request()});
  EXPECT_EQ(mail_.count<Opened>(), 1);
}

TEST_F(CoordinatorBounds, CancelsASavedRequestThatCannotBeComputed) {
  start({.vocabulary = 1000, .context_limit = 1000});
  Request request = plain_request();
  request.generation.prompt = {999};
  request.background = true;
  ask(Submit{1, kStream, request});
  ASSERT_EQ(mail_.count<Opened>(), 1);

  start();
  ask(Attach{2, kStream, kOwner});
  ASSERT_EQ(mail_.count<Ended>(), 1);
  EXPECT_EQ(mail_.all<Ended>()[0].finish, Finish::kCancelled);
  EXPECT_EQ(hub_->count<StartStream>(), 0);
}

TEST_F(CoordinatorBounds, ReadersOfALargeRecordWaitForRoomAndOwnersTakeTurns) {
  constexpr ReaderId kReaders = 20;
  constexpr StreamId kOthers{1, 3};
  start();
  Request request = plain_request();
  request.presentation.resize(2 << 20);
  ask(Submit{100, kStream, request});
  ask(Cancel{101, kStream, kOwner});
  request.owner = kOwner + 1;
  on_its_way_ = 0;
  ask(Submit{102, kOthers, request});
  mail_.clear();
  for (ReaderId reader = 0; reader < kReaders; ++reader) ask(Attach{reader, kStream, kOwner});
  ask(Attach{103, kOthers, kOwner + 1});
  EXPECT_EQ(mail_.count<Opened>() + mail_.count<Ended>(), 0);

  for (size_t served = 1; served <= kReaders + 1; ++served) {
    on_its_way_ = 0;
    network_.run_for(100 * kMillisecond);
    ASSERT_EQ(mail_.count<Opened>(), served);
  }
  EXPECT_THAT(103, testing::AnyOf(mail_.all<Opened>()[0].reader, mail_.all<Opened>()[1].reader));
  EXPECT_EQ(mail_.count<Ended>(), kReaders);
  EXPECT_EQ(mail_.count<Refused>(), 0);
}

TEST_F(CoordinatorBounds, AnErasureAnswersReadersThatWaitForRoom) {
  start();
  Request request = plain_request();
  request.presentation.resize(2 << 20);
  ask(Submit{100, kStream, request});
  for (ReaderId reader = 0; reader < 3; ++reader) ask(Attach{reader, kStream, kOwner});
  ASSERT_EQ(mail_.count<Opened>(), 1);
  disk_.min_latency = disk_.max_latency = 300 * kMillisecond;
  api_.send(control_.self(), Erase{101, kStream, kOwner});
  const auto has_expired = [] { return probe_counts()["readers.record_expired"]; };
  ASSERT_TRUE(network_.run_until([&, before = has_expired()] { return has_expired() > before; }));
  on_its_way_ = 0;
  network_.run_for(5 * kSecond);
  EXPECT_EQ(mail_.count<Opened>(), 1);
  EXPECT_EQ(mail_.count<Refused>(), 4);
}

TEST_F(CoordinatorBounds, SavesOnlySoManyBytesOfNewRequestsAtOnce) {
  constexpr uint64_t kRequests = 20;
  start();
  disk_.min_latency = disk_.max_latency = 300 * kMillisecond;
  Request request = plain_request();
  request.presentation.resize(2 << 20);
  for (uint64_t low = 0; low < kRequests; ++low) api_.send(control_.self(), Submit{low, {1, low}, request});
  network_.run_for(100 * kMillisecond);
  EXPECT_EQ(service_->queued_requests(), kRequests - 4);
  EXPECT_TRUE(network_.run_until([this] {
    on_its_way_ = 0;
    return mail_.count<Opened>() == kRequests;
  }));
}

TEST_F(CoordinatorBounds, FlexIsToldToWaitOnOnlyWhileTheHubsGetSomethingDone) {
  start();
  Request person = plain_request();
  person.background = true;
  ask(Submit{0, kStream, person});
  Request flex = plain_request();
  flex.precedence.flex = true;
  SimLane& hub = network_.lane(Address::of(1, kFirstHubLane));
  HubReport report;
  uint64_t attempt = 100;
  const Micros began = network_.now();
  const auto refusal_after_a_stall_timeout = [&](uint64_t tokens_in_a_report) {
    for (const Micros end = network_.now() + Settings().stall_timeout + 2 * kSecond; network_.now() < end;) {
      mail_.clear();
      ++attempt;
      ask(Submit{
          .reader = attempt, .id = {1, attempt}, .request = flex, .queued_for = network_.now() - began});
      while (mail_.count<Refused>() + mail_.count<Opened>() == 0) {
        report.tokens += tokens_in_a_report;
        hub.send(control_.self(), report);
        hub.send(control_.self(), HubLoad{.decoding = 1});
        network_.run_for(125 * kMillisecond);
      }
    }
    return mail_.all<Refused>().at(0).why;
  };
  hub.send(control_.self(), HubLoad{.decoding = 1});
  network_.run_for(2 * kSchedulingPeriod);
  EXPECT_EQ(refusal_after_a_stall_timeout(1), Refusal::kOverloaded);
  EXPECT_EQ(refusal_after_a_stall_timeout(0), Refusal::kUnavailable) << "though a stream is at the hub";
  EXPECT_EQ(refusal_after_a_stall_timeout(1), Refusal::kOverloaded);
}

}  // namespace
}  // namespace moehub
