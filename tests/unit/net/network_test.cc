#include "net/network.h"

#include <dlfcn.h>
#include <netdb.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <numeric>
#include <thread>

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

#include "kernels/thread_pool.h"
#include "net/tls.h"
#include "protocol/groups.h"

namespace {

constexpr std::string_view kHangingName = "hangs.invalid";
// Looking up that name waits for this, and then fails. No name server is asked.
std::mutex name_server_is_down;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** found) {
  if (host == nullptr || host != kHangingName)
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints,
                                                                                     found);
  const std::lock_guard wait(name_server_is_down);
  return EAI_AGAIN;
}

namespace moehub {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using testing::Contains;
using testing::ContainsRegex;

struct Note {
  static constexpr MessageKind kKind = 0x0f01;
  uint32_t number = 0;
  Micros sent_at = 0;
  Bytes padding;
};

struct Seen {
  std::vector<uint32_t> numbers;
  Address last_from;
  Micros quickest = kNever;
  size_t bytes = 0;
  int links_down = 0;
};

class Recorder : public Actor {
 public:
  void on_message(const Envelope& envelope) override {
    envelope.handle<Note>([&](const Note& note) {
      const std::lock_guard lock(mutex_);
      seen_.numbers.push_back(note.number);
      seen_.last_from = envelope.from;
      seen_.quickest = std::min(seen_.quickest, SystemClock().now() - note.sent_at);
      seen_.bytes += note.padding.size();
    });
  }
  void on_link_down(Address) override {
    const std::lock_guard lock(mutex_);
    ++seen_.links_down;
  }
  Micros poll() override {
    changed_.notify_all();
    return kNever;
  }

  Seen after(size_t messages, int links_down = 0) {
    std::unique_lock lock(mutex_);
    EXPECT_TRUE(changed_.wait_for(
        lock, 60s, [&] { return seen_.numbers.size() >= messages && seen_.links_down >= links_down; }));
    return seen_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  Seen seen_;
};

NetworkOptions options_for(const std::string& name) {
  return {.identity =
              {.name = name, .model_fingerprint = 0xa1, .group = 0, .layout = "spans", .coordinators = "c0"},
          .secret = "shared"};
}

// Lane 0 is plain and lane 1 has an io_context.
struct TestNode {
  explicit TestNode(const NetworkOptions& options, ThreadPool* pool = nullptr)
      : name(options.identity.name), network(Network::listen(options).value()) {
    for (const Lane lane : {0, 1}) network->lane(lane).add(recorders[lane]);
    network->lane(1).io();
    if (pool != nullptr) network->lane(0).share_links_with(*pool);
    network->start();
  }

  Address address(Lane lane = 0) const { return Address::of(node_id_of(name), lane); }
  void learn(const TestNode& other, const std::string& host = "127.0.0.1") const {
    network->set_directory({{node_id_of(other.name), {other.name, host, other.network->port()}}});
  }
  void send(Address to, uint32_t first = 0, uint32_t count = 1, size_t padding = 0, Lane from = 0) const {
    LaneHost& lane = network->lane(from);
    lane.post([=, &lane] {
      for (uint32_t i = 0; i < count; ++i)
        lane.send(to, Note{first + i, SystemClock().now(), Bytes(padding)});
    });
  }

  std::string name;
  std::array<Recorder, 2> recorders;
  std::unique_ptr<Network> network;
};

std::vector<uint32_t> counting(uint32_t count) {
  std::vector<uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

class NetworkTest : public testing::Test {
 protected:
  NetworkTest() { spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", log_)); }

  // Both sides must log `pattern`, whose two values may come in either order.
  void expect_refused(const NetworkOptions& stranger, const std::string& pattern) {
    {
      TestNode a(options_for("a"));
      TestNode b(stranger);
      b.learn(a);
      b.send(a.address());
      b.recorders[0].after(0, 1);
      EXPECT_TRUE(a.recorders[0].after(0).numbers.empty());
    }
    EXPECT_THAT(log(), Contains(ContainsRegex("refused the link to a .*" + pattern)));
    EXPECT_THAT(log(), Contains(ContainsRegex("refused the link from 127.0.0.1.*" + pattern)));
  }
  std::vector<std::string> log() const { return log_->last_formatted(); }

 private:
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(99);
};

TEST_F(NetworkTest, DeliversInOrderWithinAProcess) {
  TestNode a(options_for("a"));
  for (uint32_t first = 0; first < 1000; first += 10) a.send(a.address(1), first, 10);
  a.send(a.address(0));
  EXPECT_EQ(a.recorders[1].after(1000).numbers, counting(1000));
  EXPECT_EQ(a.recorders[0].after(1).last_from, a.address(0));
  EXPECT_EQ(a.network->traffic().writes, 0);
}

TEST_F(NetworkTest, DialsOnFirstSendAndAnswersOnTheSameSocket) {
  TestNode a(options_for("a"));
  TestNode b(options_for("b"));
  a.learn(b, "localhost");
  a.send(b.address(1), 0, 100);
  const Seen seen = b.recorders[1].after(100);
  EXPECT_EQ(seen.numbers, counting(100));
  EXPECT_EQ(seen.last_from, a.address(0));
  b.send(a.address(0), 0, 1, 0, 1);
  EXPECT_EQ(a.recorders[0].after(1).last_from, b.address(1));
  EXPECT_EQ(a.network->traffic().writes, 1);
  EXPECT_EQ(a.network->traffic().links, 1);
}

TEST_F(NetworkTest, ANameThatHangsHoldsUpNoOther) {
  TestNode a(options_for("a"));
  TestNode b(options_for("b"));
  a.network->set_directory({{node_id_of("b"), {"b", "localhost", b.network->port()}},
                            {node_id_of("c"), {"c", std::string(kHangingName), b.network->port()}}});
  const std::lock_guard outage(name_server_is_down);
  a.send(Address::of(node_id_of("c")));
  a.send(b.address());
  EXPECT_EQ(b.recorders[0].after(1).numbers, counting(1));
}

TEST_F(NetworkTest, CrossedDialsLoseNothing) {
  for (int round = 0; round < 20; ++round) {
    TestNode a(options_for("a"));
    TestNode b(options_for("b"));
    a.learn(b);
    b.learn(a);
    for (uint32_t number = 0; number < 50; ++number) {
      a.send(b.address(), number);
      b.send(a.address(), number);
      std::this_thread::sleep_for(50us);
    }
    for (TestNode* node : {&a, &b}) {
      const Seen seen = node->recorders[0].after(50);
      ASSERT_EQ(seen.numbers, counting(50));
      ASSERT_EQ(seen.links_down, 0);
    }
  }
}

TEST_F(NetworkTest, CarriesMoreThanTheSocketHolds) {
  TestNode a(options_for("a"));
  TestNode b(options_for("b"));
  a.learn(b);
  a.send(b.address(), 0, 1, kMaxMessageBytes - 16);
  a.send(b.address(), 1, 99, 100'000);
  const Seen seen = b.recorders[0].after(100);
  EXPECT_EQ(seen.numbers, counting(100));
  EXPECT_EQ(seen.bytes, kMaxMessageBytes - 16 + 9'900'000);
}

TEST_F(NetworkTest, LinksThatShareAPoolKeepTheirOrderWhileOneBreaks) {
  constexpr uint32_t kNotes = 60;
  constexpr size_t kPadding = 150'000;
  ThreadPool pool(3);
  TestNode hub(options_for("hub"), &pool);
  std::array<TestNode, 3> peers{TestNode(options_for("a")), TestNode(options_for("b")),
                                TestNode(options_for("dies"))};
  for (const TestNode& peer : peers) {
    peer.learn(hub);
    peer.send(hub.address());
  }
  hub.recorders[0].after(peers.size());
  for (uint32_t number = 0; number < kNotes; ++number) {
    if (number == kNotes / 2) peers[2].network->stop();
    for (const TestNode& peer : peers) hub.send(peer.address(), number, 1, kPadding);
    for (const int alive : {0, 1}) peers[alive].send(hub.address(), number, 1, kPadding);
  }
  for (const int alive : {0, 1}) EXPECT_EQ(peers[alive].recorders[0].after(kNotes).numbers, counting(kNotes));
  EXPECT_EQ(hub.recorders[0].after(peers.size() + 2 * kNotes, 1).bytes, 2 * kNotes * kPadding);
}

// An earlier release could save a record of this size.
TEST_F(NetworkTest, CarriesOneMessageThatIsLargerThanTheQueue) {
  TestNode a(options_for("a"));
  TestNode b(options_for("b"));
  a.learn(b);
  a.send(b.address(), 0, 1, 3 * kMaxMessageBytes);
  a.send(b.address(), 1, 9);
  const Seen seen = b.recorders[0].after(10);
  EXPECT_EQ(seen.numbers, counting(10));
  EXPECT_EQ(seen.links_down, 0);
}

TEST_F(NetworkTest, AFullQueueBreaksTheLinkInsteadOfLeavingAGap) {
  TestNode a(options_for("a"));
  TestNode b(options_for("b"));
  a.learn(b);
  a.send(b.address());
  b.recorders[0].after(1);
  a.send(b.address(), 100, 40, 1 << 20);
  a.recorders[0].after(0, 1);
  a.send(b.address(), 1);
  EXPECT_EQ(b.recorders[0].after(2, 1).numbers, counting(2));
}

TEST_F(NetworkTest, ReportsADeadPeerAndReachesItsSuccessor) {
  TestNode a(options_for("a"));
  NetworkOptions options = options_for("b");
  auto b = std::make_unique<TestNode>(options);
  const Address address = b->address();
  options.port = b->network->port();
  a.learn(*b);
  a.send(address);
  b->recorders[0].after(1);
  b.reset();
  a.recorders[0].after(0, 1);
  a.send(address, 1);
  a.recorders[0].after(0, 2);
  b = std::make_unique<TestNode>(options);
  a.send(address, 2);
  EXPECT_EQ(b->recorders[0].after(1).numbers, std::vector{2U});
}

TEST_F(NetworkTest, ARestartedPeerReplacesItsHalfOpenLink) {
  TestNode a(options_for("a"));
  TestNode old(options_for("b"));
  TestNode restarted(options_for("b"));
  a.learn(old);
  a.send(old.address());
  old.recorders[0].after(1);
  restarted.learn(a);
  restarted.send(a.address());
  a.recorders[0].after(1, 1);
  a.send(restarted.address(), 7);
  EXPECT_EQ(restarted.recorders[0].after(1).numbers, std::vector{7U});
}

NetworkOptions options_on(const std::string& host) {
  NetworkOptions options = options_for("b");
  options.host = host;
  return options;
}

TEST_F(NetworkTest, AReplacedMachineDoesNotSpeakForItsSuccessor) {
  TestNode a(options_for("a"));
  TestNode successor(options_on("127.0.0.1"));
  TestNode replaced(options_on("127.0.0.2"));
  a.learn(successor);
  a.send(successor.address());
  successor.recorders[0].after(1);
  replaced.learn(a);
  replaced.send(a.address(), 7);
  replaced.recorders[0].after(0, 1);
  successor.send(a.address());
  const Seen seen = a.recorders[0].after(1);
  EXPECT_EQ(seen.numbers, counting(1));
  EXPECT_EQ(seen.links_down, 0);
}

TEST_F(NetworkTest, AMachineLosesItsLinksWhenItIsReplaced) {
  TestNode a(options_for("a"));
  TestNode replaced(options_on("127.0.0.1"));
  TestNode successor(options_on("127.0.0.2"));
  a.learn(replaced);
  a.send(replaced.address());
  replaced.recorders[0].after(1);
  a.learn(successor, "127.0.0.2");
  a.recorders[0].after(0, 1);
  a.send(successor.address());
  EXPECT_EQ(successor.recorders[0].after(1).numbers, counting(1));
}

TEST_F(NetworkTest, ARemovedMachineLosesItsLinksWhenAnotherGetsItsName) {
  TestNode a(options_for("a"));
  TestNode removed(options_on("127.0.0.1"));
  TestNode successor(options_on("127.0.0.2"));
  a.learn(removed);
  a.send(removed.address());
  removed.recorders[0].after(1);
  a.network->set_directory({});
  a.learn(successor, "127.0.0.2");
  ASSERT_EQ(a.recorders[0].after(0, 1).links_down, 1);
  a.send(successor.address());
  EXPECT_EQ(successor.recorders[0].after(1).numbers, counting(1));
}

TEST_F(NetworkTest, ANodeBehindAProxyIsCalledBackAndThenAccepted) {
  TestNode a(options_for("a"));
  TestNode b(options_on("127.0.0.1"));
  a.learn(b, "0.0.0.0");  // which leads there too
  b.learn(a);
  for (int tries = 0; tries < 3000 && a.recorders[1].after(0).numbers.empty(); ++tries) {
    const Lane lane = a.recorders[0].after(0).numbers.empty() ? 0 : 1;
    b.send(a.address(lane), 0, 1, 0, lane);
    std::this_thread::sleep_for(20ms);
  }
  EXPECT_FALSE(a.recorders[1].after(0).numbers.empty());
  EXPECT_EQ(b.recorders[1].after(0).links_down, 0);
}

TEST_F(NetworkTest, AsksAboutANodeThatIsNotInTheDirectory) {
  std::promise<void> asked;
  NetworkOptions options = options_for("a");
  options.on_unknown_node = [&] { asked.set_value(); };
  TestNode a(options);
  a.send(Address::of(node_id_of("b")));
  a.recorders[0].after(0, 1);
  EXPECT_EQ(asked.get_future().wait_for(0s), std::future_status::ready);
}

TEST_F(NetworkTest, NoMessageBeatsTheInjectedDelay) {
  NetworkOptions options = options_for("a");
  options.delay = 3 * kMillisecond;
  TestNode a(options);
  options.identity.name = "b";
  TestNode b(options);
  a.learn(b);
  for (uint32_t number = 0; number < 100; ++number) {
    for (const Lane lane : {0, 1}) a.send(b.address(lane), number);
    std::this_thread::sleep_for(200us);
  }
  for (Recorder& recorder : b.recorders) {
    const Seen seen = recorder.after(100);
    EXPECT_EQ(seen.numbers, counting(100));
    EXPECT_GE(seen.quickest, options.delay - 2);  // two clocks are each rounded to a microsecond
  }
}

TEST_F(NetworkTest, TimeThatAReceiverIsBusyCountsTowardsTheDelay) {
  NetworkOptions options = options_for("a");
  options.delay = 100 * kMillisecond;
  TestNode a(options);
  options.identity.name = "b";
  TestNode b(options);
  a.learn(b);
  const auto send_and_wait_for_the_write = [&](uint32_t number) {
    a.send(b.address(), number);
    while (a.network->traffic().writes <= number) std::this_thread::sleep_for(1ms);
  };
  send_and_wait_for_the_write(0);
  b.recorders[0].after(1);

  LaneHost& busy = b.network->lane(0);
  std::promise<void> began;
  std::promise<void> release;
  std::promise<size_t> seen_by_the_next_turn;
  busy.post([&] {
    began.set_value();
    release.get_future().wait();
  });
  began.get_future().wait();
  send_and_wait_for_the_write(1);
  std::this_thread::sleep_for(600ms);
  send_and_wait_for_the_write(2);
  busy.post(
      [&] { busy.post([&] { seen_by_the_next_turn.set_value(b.recorders[0].after(0).numbers.size()); }); });
  release.set_value();
  // Both come in one read, whose only kernel time is that of the second.
  EXPECT_GE(seen_by_the_next_turn.get_future().get(), 2);
}

TEST_F(NetworkTest, ARoundTripIncludesTheInjectedDelay) {
  NetworkOptions options = options_for("a");
  options.delay = 3 * kMillisecond;
  TestNode a(options);
  options.identity.name = "b";
  TestNode b(options);
  a.learn(b);
  a.send(b.address());
  b.recorders[0].after(1);
  b.send(a.address());
  a.recorders[0].after(1);
  std::promise<std::optional<Micros>> round_trip;
  LaneHost& lane = a.network->lane(0);
  lane.post([&] { round_trip.set_value(lane.round_trip(b.address())); });
  EXPECT_GE(round_trip.get_future().get(), 2 * (options.delay - 2));
}

TEST_F(NetworkTest, AnAsioHandlerMaySend) {
  TestNode a(options_for("a"));
  LaneHost& lane = a.network->lane(1);
  auto timer = std::make_shared<asio::steady_timer>(lane.io(), 1ms);
  timer->async_wait([&, timer](auto) { lane.send(a.address(0), Note{5}); });
  timer.reset();
  EXPECT_EQ(a.recorders[0].after(1).numbers, std::vector{5U});
}

TEST_F(NetworkTest, RefusesAnotherSecret) {
  NetworkOptions stranger = options_for("b");
  stranger.secret = "other";
  expect_refused(stranger, "different cluster secret");
}

NetworkOptions gateway_options(const std::string& name,
                               const std::string& secret = gateway_secret_of("shared")) {
  NetworkOptions options = options_for(name);
  options.secret = secret;
  options.gateway = true;
  return options;
}

TEST_F(NetworkTest, AGatewayMaySendOnlyWhatAnApiLaneDoes) {
  TestNode node(options_for("a"));
  TestNode gateway(gateway_options("g"));
  gateway.learn(node);
  LaneHost& lane = gateway.network->lane(0);
  lane.post([&] { lane.send(node.address(), AskForNews{}); });
  while (node.network->traffic().links == 0) std::this_thread::sleep_for(1ms);
  node.send(gateway.address());
  EXPECT_EQ(gateway.recorders[0].after(1).links_down, 0);
  gateway.send(node.address());
  EXPECT_TRUE(node.recorders[0].after(0, 1).numbers.empty());
}

TEST_F(NetworkTest, TheGatewaysSecretMakesNobodyANode) {
  TestNode node(options_for("a"));
  NetworkOptions with_its_key = options_for("b");
  with_its_key.secret = gateway_secret_of("shared");
  for (const NetworkOptions& options : {with_its_key, gateway_options("b"), gateway_options("g", "other")}) {
    TestNode stranger(options);
    node.network->set_directory({{node_id_of("b"), {"b", "127.0.0.1", stranger.network->port()}}});
    stranger.learn(node);
    LaneHost& lane = stranger.network->lane(0);
    lane.post([&] { lane.send(node.address(), AskForNews{}); });
    stranger.recorders[0].after(0, 1);
    EXPECT_EQ(node.network->traffic().links, 0);
  }
}

TEST_F(NetworkTest, RefusesAnotherVersion) {
  NetworkOptions stranger = options_for("b");
  stranger.identity.protocol_version = stranger.identity.oldest_protocol_version = 999;
  expect_refused(stranger, fmt::format("(999 .* {0}|{0} .* 999)", kProtocolVersion));
}

TEST_F(NetworkTest, RefusesAnotherModel) {
  NetworkOptions stranger = options_for("b");
  stranger.identity.model_fingerprint = 0xb2;
  expect_refused(stranger, "fingerprint .*(0a1.*0b2|0b2.*0a1)");
}

TEST_F(NetworkTest, RefusesAnotherLayout) {
  NetworkOptions stranger = options_for("b");
  stranger.identity.layout = "mixed";
  expect_refused(stranger, "layout .*(spans.*mixed|mixed.*spans)");
}

TEST_F(NetworkTest, ComparesCoordinatorsOnlyWithinAGroup) {
  NetworkOptions stranger = options_for("b");
  stranger.identity.coordinators = "c7";
  expect_refused(stranger, "coordinator list .*(c0.*c7|c7.*c0)");

  stranger.identity.group = 1;
  TestNode a(options_for("a"));
  TestNode b(stranger);
  b.learn(a);
  b.send(a.address());
  EXPECT_EQ(a.recorders[0].after(1).last_from, b.address());
}

TEST_F(NetworkTest, RefusesHttpAndLogsItOnce) {
  TestNode a(options_for("a"));
  for (int round = 0; round < 3; ++round) {
    asio::io_context io;
    asio::ip::tcp::socket socket(io);
    socket.connect({asio::ip::address_v4::loopback(), a.network->port()});
    asio::write(socket, asio::buffer(std::string("GET / HTTP/1.1\r\n\r\n")));
    std::string reply;
    boost::system::error_code closed;
    asio::read(socket, asio::dynamic_buffer(reply), closed);
  }
  EXPECT_THAT(log(), testing::ElementsAre(ContainsRegex("sent an HTTP request")));
}

TEST_F(NetworkTest, NamesAPortThatIsTaken) {
  const TestNode a(options_for("a"));
  NetworkOptions options = options_for("b");
  options.port = a.network->port();
  EXPECT_THAT(Network::listen(options).error().message, ContainsRegex(std::to_string(options.port)));
}

}  // namespace
}  // namespace moehub
