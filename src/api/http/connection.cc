#include "api/http/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <iterator>
#include <tuple>

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "api/http/cors.h"
#include "api/http/request_head.h"
#include "base/probe.h"

namespace moehub {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

constexpr size_t kReadBytes = 8 << 10;
// Longer bodies leave some of the room, so that uploads cannot shut out ordinary prompts.
constexpr size_t kShortBody = 64 << 10;
// Asio's own choice.
constexpr size_t kWriteBytes = 64 << 10;
// Twice a turn of events.
constexpr size_t kKeptBufferBytes = 64 << 10;
// Closing with unread input resets the connection, and the client would lose our last response.
constexpr Micros kLinger = 2 * kSecond;
// How long a connection past the limit keeps its descriptor once others are waiting for one.
constexpr Micros kRefusalTurn = 50 * kMillisecond;
// After the end of a client's input. Most short answers are out before the first.
constexpr Micros kFirstKnock = 250 * kMillisecond;
constexpr Micros kNextKnock = 5 * kSecond;

// Beast's own would allocate whatever size the client announces.
struct GrowingBody : http::string_body {
  struct reader : http::string_body::reader {
    using http::string_body::reader::reader;
    static void init(const boost::optional<uint64_t>& /*length*/, error_code& error) { error = {}; }
  };
};

// A read is always outstanding, also during a response: that is how a client's leaving is noticed.
class Connection final : public std::enable_shared_from_this<Connection> {
 public:
  Connection(HttpSocket socket, ConnectionTicket ticket, HttpHandler& handler)
      : site_(ticket.site()),
        over_limit_(ticket.over_limit()),
        ticket_(std::move(ticket)),
        handler_(handler),
        socket_(std::move(socket)),
        timer_(socket_.get_executor()) {}

  void start() {
    error_code ignored;
    std::ignore = socket_.non_blocking(true, ignored);
    expire_in(site_->limits.request_timeout);
    if (over_limit_) give_way_within(kLinger);
    if (!site_->tls) return read();
    tls_.emplace(socket_, *site_->tls);
    tls_->async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](error_code error) {
      self->tls_open_ = !error;
      error ? self->close() : self->read();
    });
  }

 private:
  enum class Phase { kReceiving, kAnswering, kAnswered, kLingering };

  // Whoever answers a request may keep this for any time, and so must not reach the answers after it.
  class Exchange final : public HttpExchange {
   public:
    explicit Exchange(std::shared_ptr<Connection> connection)
        : connection_(std::move(connection)),
          number_(connection_->answers_sent_),
          waited_(connection_->waited_) {}

    void respond(const HttpResponse& response) override {
      if (is_open()) connection_->respond(response);
    }
    void begin_events(const HttpHeaders& headers) override {
      if (is_open()) connection_->begin_events(headers);
    }
    void write(std::string_view events, bool last) override {
      if (is_open()) connection_->write(events, last);
    }
    void abort() override {
      if (closed()) return;
      connection_->on_change_ = nullptr;
      connection_->close();
    }
    std::shared_ptr<void> pause() override {
      if (closed()) return nullptr;
      ++connection_->pauses_;
      return {connection_.get(), [connection = connection_](void*) { connection->resume(); }};
    }
    Micros waited() const override { return waited_; }
    bool backed_up() const override { return !closed() && connection_->backed_up(); }
    bool closed() const override { return connection_->answers_sent_ != number_ || connection_->closed(); }
    bool may_have_left() const override {
      if (closed()) return true;
      pollfd socket{.fd = connection_->socket_.native_handle(), .events = POLLRDHUP};
      return poll(&socket, 1, 0) > 0;
    }
    void watch_input(const std::function<void()>& on_end) override {
      if (!closed()) connection_->on_input_end_ = on_end;
    }
    void watch(std::function<void()> on_change) override {
      if (!closed()) connection_->on_change_ = std::move(on_change);
    }

   private:
    bool is_open() const { return !closed() && connection_->phase_ == Phase::kAnswering; }

    const std::shared_ptr<Connection> connection_;
    const uint64_t number_;
    const Micros waited_;
  };

  void respond(const HttpResponse& response) {
    append_head(response.status, response.content_type, response.headers);
    if (response.status != 204)
      fmt::format_to(std::back_inserter(unsent_), "Content-Length: {}\r\n", response.body.size());
    unsent_ += "\r\n";
    if (!head_only_) unsent_ += response.body;
    complete();
  }

  void begin_events(const HttpHeaders& headers) {
    keep_alive_ = keep_alive_ && chunked_ && !head_only_;
    in_events_ = true;
    append_head(200, "text/event-stream; charset=utf-8", headers);
    unsent_ += chunked_ ? "Transfer-Encoding: chunked\r\n" : "";
    unsent_ += "X-Accel-Buffering: no\r\n\r\n";
  }

  void write(std::string_view events, bool last) {
    // The head is the whole answer, and the writer stops once it has been sent.
    if (head_only_) return complete();
    if (!chunked_) {
      unsent_ += events;
    } else if (!events.empty()) {
      std::array<char, 16> size{};
      unsent_.reserve(unsent_.size() + events.size() +
                      2 * size.size());  // so that a large piece is copied once
      unsent_.append(size.data(), std::to_chars(size.begin(), size.end(), events.size(), 16).ptr);
      unsent_.append("\r\n").append(events).append("\r\n");
    }
    if (!last) return send();
    unsent_ += chunked_ ? "0\r\n\r\n" : "";
    complete();
  }

  bool backed_up() const { return !sending_.empty(); }
  bool closed() const { return !socket_.is_open(); }

  void read() {
    // A client that pipelines this much waits until we have caught up.
    const bool answering = phase_ == Phase::kAnswering || phase_ == Phase::kAnswered;
    if (reading_ || input_ended_ || closed() || (answering && input_.size() >= kReadBytes)) return;
    reading_ = true;
    auto on_read = [self = shared_from_this(), through_tls = tls_open_](error_code error, size_t size) {
      self->reading_ = false;
      if (self->phase_ == Phase::kLingering) return error && !through_tls ? self->close() : self->read();
      if (error == asio::error::eof || error == asio::ssl::error::stream_truncated)
        return self->on_input_ended();
      if (error) return self->close();
      self->input_.append(self->received_.data(), size);
      self->parse();
      self->read();
    };
    if (tls_open_) return tls_->async_read_some(asio::buffer(received_), std::move(on_read));
    socket_.async_read_some(asio::buffer(received_), std::move(on_read));
  }

  // A client that has left looks just like one that has closed only its sending half, until we send
  // something: then it answers with a reset.
  void on_input_ended() {
    input_ended_ = true;
    if (phase_ == Phase::kReceiving) return backed_up() ? close() : linger();
    socket_.async_wait(HttpSocket::wait_error, [self = shared_from_this()](error_code) { self->close(); });
    if (phase_ != Phase::kAnswering) return;
    knock_in(kFirstKnock);
    if (const auto on_input_end = std::exchange(on_input_end_, nullptr)) on_input_end();
  }

  void knock_in(Micros delay) {
    side_timer_.expires_after(std::chrono::microseconds(delay));
    side_timer_.async_wait([self = shared_from_this(), delay](error_code error) {
      if (error || self->closed() || self->phase_ != Phase::kAnswering) return;
      if (self->in_events_) {
        self->write(": waiting\n\n", false);
      } else if (self->chunked_) {
        self->send_continue();
      } else if (delay == kNextKnock) {
        return self->close();  // HTTP/1.0 has nothing to knock with
      }
      self->knock_in(kNextKnock);
    });
  }

  void send_continue() {
    unsent_ += "HTTP/1.1 100 Continue\r\n\r\n";
    send();
  }

  void parse() {
    while (phase_ == Phase::kReceiving && !input_.empty() && !closed()) {
      if (!parser_) begin_request();
      const bool had_head = parser_->is_header_done();
      error_code error;
      input_.erase(0, parser_->put(asio::buffer(input_), error));
      if (error == http::error::need_more) {
        // The parser bounds the head, but not a chunk's size line or the trailer.
        if (input_.size() > site_->limits.header_bytes) reject(malformed(http::error::header_limit));
        return;
      }
      if (error) return reject(malformed(error));
      if (!had_head && parser_->is_header_done()) on_head();
      if (phase_ == Phase::kReceiving && body_room_ && !take_room_for_body()) {
        MOEHUB_PROBE("api.no_room_for_body");
        return reject(
            {429, "overloaded", "this node is receiving as many request bodies as it has memory for"});
      }
      if (phase_ == Phase::kReceiving && parser_->is_done()) hand_over();
    }
  }

  // It grows as bytes arrive, so announcing a size takes nothing.
  bool take_room_for_body() {
    const size_t bytes = parser_->get().body().capacity();
    return bytes <= kShortBody ? body_room_->try_resize(bytes) : body_room_->try_resize_large(bytes);
  }

  // Call at both ends of a request, since the rest of a long one arrives only once its start has been read.
  void note_wait() {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0)
      waited_ = std::max(waited_, Micros{info.tcpi_last_data_recv} * kMillisecond);
  }

  void hand_over() {
    note_wait();
    keep_alive_ = keep_alive_ && parser_->is_done();
    request_.body = std::move(parser_->get().body());
    request_.body_room = std::move(body_room_);
    begin_answer();
    handler_.handle(std::move(request_), std::make_shared<Exchange>(shared_from_this()));
  }

  void begin_request() {
    parser_.emplace();
    parser_->header_limit(site_->limits.header_bytes);
    parser_->body_limit(site_->limits.body_bytes);
    request_ = {};
    head_only_ = in_events_ = false;
    waited_ = 0;
    note_wait();
    expire_in(site_->limits.request_timeout);
  }

  void on_head() {
    const auto& head = parser_->get();
    keep_alive_ = head.keep_alive() && !site_->closing;
    chunked_ = head.version() >= 11;
    head_only_ = head.method() == http::verb::head;
    request_.method = head.method_string();
    for (const auto& field : head) {
      request_.headers.emplace_back(boost::to_lower_copy(std::string(field.name_string())), field.value());
    }
    set_target(request_, head.target());
    if (const auto framed = check_framing(request_, chunked_); !framed) {
      keep_alive_ = false;
      return reject(framed.error());
    }
    if (const auto answer = answer_preflight(request_, site_->allowed_origins)) return answer_early(*answer);
    if (over_limit_) return reject(too_many_connections());
    if (const auto refusal = handler_.screen(request_)) return answer_early(*refusal);
    if (const auto plain = check_content_encoding(request_); !plain) return reject(plain.error());
    if (parser_->is_done()) return;
    const std::optional<OwnerId> owner = handler_.owner_of(request_);
    if (!owner) return hand_over();
    body_room_ = std::make_shared<RoomShare>(site_->bodies, *owner);
    if (chunked_ && boost::beast::iequals(head[http::field::expect], "100-continue")) send_continue();
  }

  ApiError malformed(error_code error) const {
    const HttpLimits& limits = site_->limits;
    ApiError refusal{400, "invalid_http", "the request is not valid HTTP: " + error.message()};
    if (error == http::error::body_limit) {
      refusal = {413, "body_too_large",
                 fmt::format("the body is over the limit of {} bytes", limits.body_bytes)};
    } else if (error == http::error::header_limit) {
      refusal = {431, "headers_too_large",
                 fmt::format("the headers are over the limit of {} bytes", limits.header_bytes)};
    }
    return refusal;
  }

  void reject(const ApiError& error) { answer_early(handler_.turn_away(request_, error)); }

  // If part of the request is unread, the connection cannot be used again.
  void answer_early(const HttpResponse& response) {
    keep_alive_ = keep_alive_ && parser_->is_done() && !over_limit_;
    begin_answer();
    respond(response);
  }

  void begin_answer() {
    phase_ = Phase::kAnswering;
    cors_ = cors_headers(parser_->get()[http::field::origin], site_->allowed_origins);
    parser_.reset();
    body_room_.reset();
    on_input_end_ = nullptr;
    timer_.expires_at(Timer::time_point::max());
    if (input_ended_) knock_in(kFirstKnock);
  }

  void append_head(int status, std::string_view content_type, const HttpHeaders& headers) {
    const auto out = std::back_inserter(unsent_);
    fmt::format_to(
        out,
        "HTTP/1.1 {} {}\r\nDate: {:%a, %d %b %Y %T} GMT\r\nContent-Type: {}\r\nCache-Control: no-store\r\n"
        "X-Content-Type-Options: nosniff\r\nConnection: {}\r\n",
        status, std::string_view(http::obsolete_reason(http::int_to_status(status))),
        fmt::gmtime(std::time(nullptr)), content_type, keep_alive_ ? "keep-alive" : "close");
    for (const auto& [name, value] : headers) fmt::format_to(out, "{}: {}\r\n", name, value);
    for (const auto& [name, value] : cors_) fmt::format_to(out, "{}: {}\r\n", name, value);
  }

  void complete() {
    phase_ = Phase::kAnswered;
    send();
    if (!backed_up()) asio::post(socket_.get_executor(), [self = shared_from_this()] { self->await_next(); });
  }

  void await_next() {
    if (closed()) return;
    ++answers_sent_;
    if (const auto on_change = std::exchange(on_change_, nullptr)) on_change();
    unsent_.shrink_to_fit();
    sending_.shrink_to_fit();
    if (!keep_alive_) return linger();
    phase_ = Phase::kReceiving;
    expire_in(site_->limits.idle_timeout);
    parse();
    if (input_ended_ && phase_ == Phase::kReceiving) return linger();
    read();
  }

  // Ends our half in good order, and discards input until the client ends its own.
  void linger() {
    phase_ = Phase::kLingering;
    input_.clear();
    parser_.reset();
    body_room_.reset();
    expire_in(kLinger);
    const auto end_output = [self = shared_from_this()](error_code error) {
      std::ignore = self->socket_.shutdown(HttpSocket::shutdown_send, error);
      self->input_ended_ ? self->close() : self->read();
    };
    if (!std::exchange(tls_open_, false)) return end_output({});
    // Sends close_notify without waiting for the client's.
    SSL_set_shutdown(tls_->native_handle(), SSL_RECEIVED_SHUTDOWN);
    tls_->async_shutdown(end_output);
  }

  // Nearly always one system call that takes everything. An error is left for the slow path to report.
  void send() {
    if (closed()) unsent_.clear();
    if (backed_up() || unsent_.empty()) return;
    if (!tls_ && pauses_ == 0 && unsent_.size() <= kKeptBufferBytes) {
      error_code ignored;
      unsent_.erase(0, socket_.write_some(asio::buffer(unsent_), ignored));
      if (unsent_.empty()) return;
    }
    sending_.swap(unsent_);
    send_from(0);
  }

  void send_from(size_t offset) {
    if (pauses_ > 0) {
      paused_at_ = offset;
      return;
    }
    const auto next_bytes = [this](error_code error, size_t) {
      return error || pauses_ > 0 ? 0 : kWriteBytes;
    };
    auto on_sent = [self = shared_from_this(), offset](error_code error, size_t size) {
      if (error) self->close();
      if (self->closed() || offset + size == self->sending_.size()) return self->on_sent();
      self->send_from(offset + size);
    };
    const auto rest = asio::buffer(sending_) + offset;
    if (tls_) return asio::async_write(*tls_, rest, next_bytes, std::move(on_sent));
    asio::async_write(socket_, rest, next_bytes, std::move(on_sent));
  }

  void resume() {
    if (--pauses_ > 0) return;
    if (const auto offset = std::exchange(paused_at_, std::nullopt); offset && !closed()) send_from(*offset);
  }

  void on_sent() {
    sending_.clear();
    if (sending_.capacity() > kKeptBufferBytes) sending_.shrink_to_fit();
    send();
    if (backed_up()) return;
    if (phase_ == Phase::kAnswered) return await_next();
    if (on_change_) on_change_();
  }

  void expire_in(Micros delay) {
    timer_.expires_after(std::chrono::microseconds(delay));
    timer_.async_wait([self = shared_from_this()](error_code error) {
      if (error || self->timer_.expiry() > Timer::clock_type::now()) return;
      if (self->phase_ == Phase::kLingering || self->backed_up()) return self->close();
      if (!self->parser_) return self->linger();
      MOEHUB_PROBE("api.slow_sender");
      self->reject(ApiError{408, "request_timeout", "the request took too long to arrive"});
    });
  }

  // For a connection past the limit, whatever its client does.
  void give_way_within(Micros left) {
    side_timer_.expires_after(std::chrono::microseconds(kRefusalTurn));
    side_timer_.async_wait([self = shared_from_this(), left](error_code error) {
      if (error || self->closed()) return;
      if (left > 0 && !self->site_->crowded()) return self->give_way_within(left - kRefusalTurn);
      if (self->phase_ == Phase::kReceiving && !self->tls_)
        self->respond(self->too_many_connections().to_response());
      self->close();
    });
  }

  ApiError too_many_connections() const {
    MOEHUB_PROBE("api.too_many_connections");
    return {503, "too_many_connections",
            fmt::format("this node has its limit of {} connections", site_->limits.connections)};
  }

  void close() {
    error_code ignored;
    std::ignore = socket_.close(ignored);
    timer_.cancel();
    side_timer_.cancel();
    parser_.reset();
    body_room_.reset();
    ticket_.reset();
    if (const auto on_change = std::exchange(on_change_, nullptr)) on_change();
  }

  using Timer = asio::steady_timer;

  const std::shared_ptr<Site> site_;
  const bool over_limit_;
  std::optional<ConnectionTicket> ticket_;  // until the socket is closed
  HttpHandler& handler_;
  HttpSocket socket_;
  std::optional<asio::ssl::stream<HttpSocket&>> tls_;
  bool tls_open_ = false;  // between the handshake and our close_notify
  Timer timer_;
  Timer side_timer_{socket_.get_executor()};  // for giving way, or else for knocking

  Phase phase_ = Phase::kReceiving;
  bool reading_ = false;
  bool input_ended_ = false;
  std::array<char, kReadBytes> received_;
  std::string input_;                                        // received and not yet parsed
  std::optional<http::request_parser<GrowingBody>> parser_;  // while a request is arriving
  std::shared_ptr<RoomShare> body_room_;                     // likewise
  HttpRequest request_;
  Micros waited_ = 0;
  HttpHeaders cors_;
  bool keep_alive_ = false;
  bool chunked_ = true;
  bool head_only_ = false;
  bool in_events_ = false;

  std::string unsent_;
  std::string sending_;  // in an asynchronous write
  uint32_t pauses_ = 0;
  std::optional<size_t> paused_at_;  // where that write has stopped
  std::function<void()> on_change_;
  std::function<void()> on_input_end_;
  uint64_t answers_sent_ = 0;
};

}  // namespace

void serve_connection(HttpSocket socket, ConnectionTicket ticket, HttpHandler& handler) {
  std::make_shared<Connection>(std::move(socket), std::move(ticket), handler)->start();
}

}  // namespace moehub
