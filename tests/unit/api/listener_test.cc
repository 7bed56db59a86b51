#include "api/http/listener.h"

#include <deque>
#include <future>

#include <gmock/gmock.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "api/monitoring/monitor.h"

namespace moehub {
namespace {

namespace asio = boost::asio;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class Client {
 public:
  explicit Client(uint16_t port) { socket_.connect({asio::ip::address_v4::loopback(), port}); }

  Client& send(const std::string& bytes) {
    asio::write(socket_, asio::buffer(bytes));
    return *this;
  }
  Client& end_sending() {
    socket_.shutdown(asio::socket_base::shutdown_send);
    return *this;
  }
  std::string read_through(const std::string& mark) {
    const size_t size = asio::read_until(socket_, asio::dynamic_buffer(input_), mark);
    std::string text = input_.substr(0, size);
    input_.erase(0, size);
    return text;
  }
  std::string read_to_end() {
    boost::system::error_code error;
    asio::read(socket_, asio::dynamic_buffer(input_), error);
    EXPECT_EQ(error, asio::error::eof);
    return input_;
  }

 private:
  asio::io_context io_;
  asio::ip::tcp::socket socket_{io_};
  std::string input_;
};

std::string post(const std::string& path, const std::string& body, const std::string& headers = "") {
  return "POST " + path + " HTTP/1.1\r\n" + headers + "Content-Length: " + std::to_string(body.size()) +
         "\r\n\r\n" + body;
}

constexpr const char* kClose = "Connection: close\r\n";

class ListenerTest : public testing::Test, public HttpHandler {
 protected:
  uint16_t listen(const HttpLimits& limits = {}) {
    listener_ = Listener::open({.port = 0, .limits = limits}).value();
    listener_->add_handler(*this, nullptr);
    listener_->start();
    return listener_->port();
  }

  void TearDown() override {
    if (listener_) listener_->stop();
    held_.reset();
  }

  std::optional<HttpResponse> screen(const HttpRequest& head) override {
    return head.path == "/private" ? std::optional(HttpResponse{.status = 401, .body = "no"}) : std::nullopt;
  }

  void handle(HttpRequest request, std::shared_ptr<HttpExchange> exchange) override {
    if (request.path == "/echo") return exchange->respond({.body = "<" + request.body + ">"});
    if (request.path.starts_with("/where"))
      return exchange->respond(
          {.body = "<" + std::string(request.header("host")) + request.path + " " + request.query + ">"});
    if (request.path == "/late") {
      if (const auto earlier = std::exchange(held_, exchange)) earlier->write("stray", false);
      return exchange->respond({.body = "<>"});
    }
    if (request.path == "/keep") {
      kept_.push_back(std::move(request));
      return exchange->respond({.body = "<>"});
    }
    if (request.path == "/silent") {
      held_ = exchange;
      return exchange->watch([this] { left_.set_value(); });
    }
    exchange->begin_events({});
    exchange->write("first\n", request.path == "/short");
    if (request.path == "/short") return;
    held_ = exchange;
    if (request.path == "/flood") {
      while (!exchange->backed_up()) exchange->write(std::string(4096, 'x'), false);
      backed_up_.set_value();
    }
    exchange->watch([this] { held_->closed() ? left_.set_value() : held_->write("last\n", true); });
  }

  std::unique_ptr<Listener> listener_;
  std::shared_ptr<HttpExchange> held_;
  std::vector<HttpRequest> kept_;
  std::promise<void> backed_up_;
  std::promise<void> left_;
};

TEST_F(ListenerTest, AnswersPipelinedRequestsInOrder) {
  const std::string text =
      Client(listen())
          .send(post("/echo", "a") + post("/short", "") + post("/private", "") + post("/echo", "b", kClose))
          .read_to_end();
  EXPECT_THAT(text, testing::ContainsRegex("<a>.*chunked.*6\r\nfirst\n\r\n0\r\n\r\nHTTP/1.1 401.*<b>$"));
}

TEST_F(ListenerTest, AnExchangeThatIsKeptReachesNoLaterAnswerAndHoldsNoPlace) {
  const std::string text = Client(listen()).send(post("/late", "") + post("/late", "", kClose)).read_to_end();
  EXPECT_THAT(text, testing::ContainsRegex("<>HTTP/1.1 200.*<>$"));
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  while (listener_->connections() > 0 && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  EXPECT_EQ(listener_->connections(), 0);
}

TEST_F(ListenerTest, ReadsARequestThatComesByteByByteOrInChunks) {
  Client client(listen());
  for (const char byte : post("/echo", "slow")) client.send({byte});
  EXPECT_THAT(client.read_through(">"), EndsWith("<slow>"));
  client.send("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n");
  EXPECT_THAT(client.read_through(">"), EndsWith("<abc>"));
}

TEST_F(ListenerTest, InvitesTheBodyOnlyOfAnAllowedRequest) {
  const uint16_t port = listen();
  const std::string rest = " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n";
  Client client(port);
  EXPECT_THAT(client.send("POST /echo" + rest).read_through("\r\n\r\n"), StartsWith("HTTP/1.1 100"));
  EXPECT_THAT(client.send("z").read_through(">"), EndsWith("<z>"));
  EXPECT_THAT(Client(port).send("POST /private" + rest).read_to_end(), StartsWith("HTTP/1.1 401"));
}

TEST_F(ListenerTest, RefusesWhatIsTooLargeOrNotHttp) {
  const uint16_t port = listen({.body_bytes = 1000});
  EXPECT_THAT(Client(port).send(post("/echo", std::string(1000, 'x'), kClose)).read_to_end(),
              StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(Client(port).send(post("/echo", std::string(3 << 20, 'x'))).read_to_end(),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(
      Client(port).send("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nffff\r\n").read_to_end(),
      StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(Client(port).send("GET /" + std::string(20000, 'x')).read_to_end(), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(Client(port).send("\x16\x03\x01 hello\r\n\r\n").read_to_end(), StartsWith("HTTP/1.1 400"));
}

TEST_F(ListenerTest, DropsSlowSendersAndIdleConnections) {
  const uint16_t port = listen({.request_timeout = 500 * kMillisecond, .idle_timeout = 10 * kMillisecond});
  Client silent(port);
  EXPECT_THAT(Client(port).send(post("/echo", "a")).read_to_end(), EndsWith("<a>"));
  EXPECT_THAT(Client(port).send("POST /echo HTTP/1.1\r\nContent-Length: 9\r\n\r\nab").read_to_end(),
              StartsWith("HTTP/1.1 408"));
  EXPECT_EQ(silent.read_to_end(), "");
}

TEST_F(ListenerTest, TellsAClientPastTheConnectionLimitToRetry) {
  const uint16_t port = listen({.connections = 1});
  Client first(port);
  first.send(post("/echo", "a")).read_through(">");
  EXPECT_THAT(Client(port).send(post("/echo", "b")).read_to_end(),
              testing::AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("Retry-After: 1")));
}

TEST_F(ListenerTest, NoticesAClientThatLeavesWhileNothingIsSent) {
  Client(listen()).send(post("/pause", "")).read_through("first\n");
  EXPECT_EQ(left_.get_future().wait_for(std::chrono::seconds(30)), std::future_status::ready);
}

TEST_F(ListenerTest, NoticesAClientThatLeavesBeforeAnyAnswer) {
  Client(listen()).send(post("/silent", ""));
  EXPECT_EQ(left_.get_future().wait_for(std::chrono::seconds(30)), std::future_status::ready);
}

TEST_F(ListenerTest, GoesOnAnsweringAClientThatClosesItsSendingHalf) {
  Client client(listen());
  client.send(post("/echo", "a") + post("/pause", "")).end_sending();
  EXPECT_THAT(client.read_through(": waiting\n\n"), testing::ContainsRegex("<a>.*first"));
  EXPECT_EQ(left_.get_future().wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
}

TEST_F(ListenerTest, NeverTakesABodyForARequest) {
  const uint16_t port = listen();
  const std::string inner = post("/echo", "smuggled");
  for (const std::string head :
       {"1.1\r\nTransfer-Encoding: gzip", "1.1\r\nTransfer-Encoding: chunked, gzip",
        "1.1\r\nTransfer-Encoding:", "1.1\r\nTransfer-Encoding: gzip\r\nContent-Length: 0",
        "1.1\r\nContent-Length: 0\r\nTransfer-Encoding: chunked",
        "1.1\r\nTransfer-Encoding: identity\r\nTransfer-Encoding: chunked",
        "1.1\r\nTransfer-Encoding : chunked", "1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked",
        "1.1\r\nContent-Length: 0\r\nContent-Length: 5", "1.1\r\nHost: a\r\nHost: b"}) {
    const std::string text =
        Client(port).send("POST /echo HTTP/" + head + "\r\n\r\n").send(inner).read_to_end();
    EXPECT_THAT(text, StartsWith("HTTP/1.1 400")) << head;
    EXPECT_THAT(text, testing::Not(HasSubstr("smuggled"))) << head;
  }
}

TEST_F(ListenerTest, NamesAContentEncodingThatItCannotRead) {
  EXPECT_THAT(Client(listen()).send(post("/echo", "x", "Content-Encoding: br\r\n")).read_to_end(),
              testing::AllOf(StartsWith("HTTP/1.1 415"), HasSubstr("Content-Encoding")));
}

TEST_F(ListenerTest, ReadsATargetAsItWasMeant) {
  Client client(listen());
  const auto where = [&](const std::string& target) {
    return client.send(post(target, "", "Host: h\r\n")).read_through(">");
  };
  EXPECT_THAT(where("//where//org%2Ftiny%zz%4/?a=%2F"), EndsWith("<h/where/org/tiny%zz%4 a=%2F>"));
  EXPECT_THAT(where("HTTP://other:80/where?b"), EndsWith("<other:80/where b>"));
}

TEST_F(ListenerTest, BodiesShareOneBoundThatKeepsRoomForShortOnes) {
  const uint16_t port = listen({.all_bodies_bytes = 1 << 20});
  std::deque<Client> announcers;
  for (int i = 0; i < 4; ++i)
    announcers.emplace_back(port).send("POST /echo HTTP/1.1\r\nContent-Length: 500000\r\n\r\n");
  const auto status = [&](const std::string& path, size_t bytes) {
    return Client(port).send(post(path, std::string(bytes, 'x'), kClose)).read_to_end().substr(9, 3);
  };
  for (int i = 0; i < 10; ++i) EXPECT_EQ(status("/echo", 200'000), "200");
  int kept = 0;
  while (kept < 10 && status("/keep", 100'000) == "200") ++kept;
  EXPECT_THAT(kept, testing::AllOf(testing::Ge(3), testing::Le(7)));
  EXPECT_EQ(status("/echo", 200'000), "429");
  EXPECT_EQ(status("/echo", 30'000), "200");
}

TEST_F(ListenerTest, IdleClientsPastTheLimitHoldUpNobodysRefusal) {
  const uint16_t port = listen({.connections = 1});
  std::deque<Client> idle;
  for (uint32_t i = 0; i < 3 * HttpLimits::kRefusalsAtOnce; ++i) idle.emplace_back(port);
  EXPECT_THAT(Client(port).send(post("/echo", "b")).read_through("\r\n"), StartsWith("HTTP/1.1 503"));
  EXPECT_THAT(idle[1].read_to_end(), StartsWith("HTTP/1.1 503"));
}

TEST_F(ListenerTest, SaysWhenAStalledReaderCanTakeMore) {
  Client client(listen());
  client.send(post("/flood", "", kClose));
  backed_up_.get_future().wait();
  EXPECT_THAT(client.read_to_end(), EndsWith("x\r\n5\r\nlast\n\r\n0\r\n\r\n"));
}

TEST_F(ListenerTest, SharesItsPortWithNobody) {
  const auto second = Listener::open({.port = listen()});
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, HasSubstr("in use"));
}

TEST(MonitorTest, ServesAWorkersHealthAndMetrics) {
  const auto monitor = Monitor::open({.port = 0}, [] {
                         return MonitorReport{"loading", {{"steps_total", "Steps.", 7, {{"part", "a\"b"}}}}};
                       }).value();
  const auto get = [&](const std::string& path) {
    return Client(monitor->port()).send("GET " + path + " HTTP/1.0\r\n\r\n").read_to_end();
  };
  EXPECT_THAT(get("/health"), testing::AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("loading")));
  EXPECT_THAT(get("/metrics"),
              testing::AllOf(HasSubstr("# TYPE steps_total counter\nsteps_total{part=\"a\\\"b\"} 7"),
                             HasSubstr("moehub_serving 0"), HasSubstr("process_open_fds")));
  EXPECT_THAT(get("/v1/models"), StartsWith("HTTP/1.1 404"));
}

}  // namespace
}  // namespace moehub
