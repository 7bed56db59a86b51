#include "api/http/connection.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <iterator>
#include <tuple>

#include <fmt/format.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "api/http/error.h"
#include "base/probe.h"

namespace moehub {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

constexpr size_t kReadBytes = 8 << 10;
// Closing with unread input resets the connection, and the client would lose our last response.
constexpr Micros kLinger = 2 * kSecond;

// A read is always outstanding, also during a response: that is how a client's leaving is noticed.
class Connection final : public HttpExchange, public std::enable_shared_from_this<Connection> {
 public:
  Connection(HttpSocket socket, std::shared_ptr<Site> site, HttpHandler& handler)
      : site_(std::move(site)),
        handler_(handler),
        socket_(std::move(socket)),
        timer_(socket_.get_executor()),
        over_limit_(++site_->connections > site_->limits.connections) {}
  ~Connection() override { --site_->connections; }

  void start() {
    error_code ignored;
    std::ignore = socket_.non_blocking(true, ignored);
    expire_in(over_limit_ ? kLinger : site_->limits.request_timeout);
    if (!site_->tls) return read();
    tls_.emplace(socket_, *site_->tls);
    tls_->async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](error_code error) {
      error ? self->close() : self->read();
    });
  }

  void respond(const HttpResponse& response) override {
    append_head(response.status, response.content_type, response.headers);
    fmt::format_to(std::back_inserter(unsent_), "Content-Length: {}\r\n\r\n", response.body.size());
    if (!head_only_) unsent_ += response.body;
    complete();
  }

  void begin_events(const HttpHeaders& headers) override {
    keep_alive_ = keep_alive_ && chunked_;
    append_head(200, "text/event-stream; charset=utf-8", headers);
    unsent_ += chunked_ ? "Transfer-Encoding: chunked\r\n" : "";
    unsent_ += "X-Accel-Buffering: no\r\n\r\n";
  }

  void write(std::string_view events, bool last) override {
    if (!chunked_) {
      unsent_ += events;
    } else if (!events.empty()) {
      std::array<char, 16> size{};
      unsent_.append(size.data(), std::to_chars(size.begin(), size.end(), events.size(), 16).ptr);
      unsent_.append("\r\n").append(events).append("\r\n");
    }
    if (!last) return send();
    unsent_ += chunked_ ? "0\r\n\r\n" : "";
    complete();
  }

  bool backed_up() const override { return !sending_.empty(); }
  bool closed() const override { return !socket_.is_open(); }
  void watch(std::function<void()> on_change) override { on_change_ = std::move(on_change); }

 private:
  enum class Phase { kReceiving, kAnswering, kAnswered, kLingering };

  void read() {
    // A client that pipelines this much waits until we have caught up.
    const bool answering = phase_ == Phase::kAnswering || phase_ == Phase::kAnswered;
    if (reading_ || closed() || (answering && input_.size() >= kReadBytes)) return;
    reading_ = true;
    auto on_read = [self = shared_from_this()](error_code error, size_t size) {
      self->reading_ = false;
      if (error) return self->close();
      if (self->phase_ != Phase::kLingering) self->input_.append(self->received_.data(), size);
      self->parse();
      self->read();
    };
    if (tls_) return tls_->async_read_some(asio::buffer(received_), std::move(on_read));
    socket_.async_read_some(asio::buffer(received_), std::move(on_read));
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
      if (phase_ == Phase::kReceiving && parser_->is_done()) {
        request_.body = std::move(parser_->get().body());
        begin_answer();
        handler_.handle(std::move(request_), shared_from_this());
      }
    }
  }

  void begin_request() {
    parser_.emplace();
    parser_->header_limit(site_->limits.header_bytes);
    parser_->body_limit(site_->limits.body_bytes);
    head_only_ = false;
    if (!over_limit_) expire_in(site_->limits.request_timeout);
  }

  void on_head() {
    const auto& head = parser_->get();
    keep_alive_ = head.keep_alive();
    chunked_ = head.version() >= 11;
    head_only_ = head.method() == http::verb::head;
    const std::string_view target = head.target();
    const size_t mark = std::min(target.find('?'), target.size());
    request_ = {.method = std::string(head.method_string()),
                .path = std::string(target.substr(0, mark)),
                .query = std::string(target.substr(std::min(mark + 1, target.size())))};
    for (const auto& field : head) {
      request_.headers.emplace_back(boost::to_lower_copy(std::string(field.name_string())), field.value());
    }
    if (over_limit_) {
      MOEHUB_PROBE("api.too_many_connections");
      const auto message =
          fmt::format("this node has its limit of {} connections", site_->limits.connections);
      return reject(ApiError{503, "too_many_connections", message}.to_response());
    }
    if (const auto refusal = handler_.screen(request_)) return reject(*refusal);
    if (!parser_->is_done() && boost::beast::iequals(head[http::field::expect], "100-continue")) {
      unsent_ += "HTTP/1.1 100 Continue\r\n\r\n";
      send();
    }
  }

  HttpResponse malformed(error_code error) const {
    const HttpLimits& limits = site_->limits;
    ApiError refusal{400, "invalid_http", "the request is not valid HTTP: " + error.message()};
    if (error == http::error::body_limit) {
      refusal = {413, "body_too_large",
                 fmt::format("the body is over the limit of {} bytes", limits.body_bytes)};
    } else if (error == http::error::header_limit) {
      refusal = {431, "headers_too_large",
                 fmt::format("the headers are over the limit of {} bytes", limits.header_bytes)};
    }
    return refusal.to_response();
  }

  // Answers without the handler. If part of the request is unread, the connection cannot be used again.
  void reject(const HttpResponse& response) {
    keep_alive_ = keep_alive_ && parser_->is_done() && !over_limit_;
    begin_answer();
    respond(response);
  }

  void begin_answer() {
    phase_ = Phase::kAnswering;
    parser_.reset();
    timer_.expires_at(Timer::time_point::max());
  }

  void append_head(int status, std::string_view content_type, const HttpHeaders& headers) {
    const auto out = std::back_inserter(unsent_);
    fmt::format_to(out,
                   "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nCache-Control: no-store\r\n"
                   "X-Content-Type-Options: nosniff\r\nConnection: {}\r\n",
                   status, std::string_view(http::obsolete_reason(http::int_to_status(status))), content_type,
                   keep_alive_ ? "keep-alive" : "close");
    for (const auto& [name, value] : headers) fmt::format_to(out, "{}: {}\r\n", name, value);
  }

  void complete() {
    phase_ = Phase::kAnswered;
    on_change_ = nullptr;
    send();
    if (!backed_up()) asio::post(socket_.get_executor(), [self = shared_from_this()] { self->await_next(); });
  }

  void await_next() {
    if (closed()) return;
    unsent_.shrink_to_fit();
    sending_.shrink_to_fit();
    if (keep_alive_) {
      phase_ = Phase::kReceiving;
      expire_in(site_->limits.idle_timeout);
      parse();
    } else {
      phase_ = Phase::kLingering;
      input_.clear();
      error_code ignored;
      std::ignore = socket_.shutdown(HttpSocket::shutdown_send, ignored);
      expire_in(kLinger);
    }
    read();
  }

  // Nearly always one system call that takes everything. An error is left for the slow path to report.
  void send() {
    if (closed()) unsent_.clear();
    if (backed_up() || unsent_.empty()) return;
    if (!tls_) {
      error_code ignored;
      unsent_.erase(0, socket_.write_some(asio::buffer(unsent_), ignored));
      if (unsent_.empty()) return;
    }
    sending_.swap(unsent_);
    auto on_sent = [self = shared_from_this()](error_code error, size_t) {
      error ? self->close() : self->on_sent();
    };
    if (tls_) return asio::async_write(*tls_, asio::buffer(sending_), std::move(on_sent));
    asio::async_write(socket_, asio::buffer(sending_), std::move(on_sent));
  }

  void on_sent() {
    sending_.clear();
    send();
    if (backed_up()) return;
    if (phase_ == Phase::kAnswered) return await_next();
    if (on_change_) on_change_();
  }

  void expire_in(Micros delay) {
    timer_.expires_after(std::chrono::microseconds(delay));
    timer_.async_wait([self = shared_from_this()](error_code error) {
      if (error || self->timer_.expiry() > Timer::clock_type::now()) return;
      if (!self->parser_) return self->close();
      MOEHUB_PROBE("api.slow_sender");
      self->reject(ApiError{408, "request_timeout", "the request took too long to arrive"}.to_response());
    });
  }

  void close() {
    error_code ignored;
    std::ignore = socket_.close(ignored);
    timer_.cancel();
    parser_.reset();
    if (const auto on_change = std::exchange(on_change_, nullptr)) on_change();
  }

  using Timer = asio::steady_timer;

  std::shared_ptr<Site> site_;
  HttpHandler& handler_;
  HttpSocket socket_;
  std::optional<asio::ssl::stream<HttpSocket&>> tls_;
  Timer timer_;
  const bool over_limit_;

  Phase phase_ = Phase::kReceiving;
  bool reading_ = false;
  std::array<char, kReadBytes> received_;
  std::string input_;                                              // received and not yet parsed
  std::optional<http::request_parser<http::string_body>> parser_;  // while a request is arriving
  HttpRequest request_;
  bool keep_alive_ = false;
  bool chunked_ = true;
  bool head_only_ = false;

  std::string unsent_;
  std::string sending_;  // in an asynchronous write
  std::function<void()> on_change_;
};

}  // namespace

void serve_connection(HttpSocket socket, std::shared_ptr<Site> site, HttpHandler& handler) {
  std::make_shared<Connection>(std::move(socket), std::move(site), handler)->start();
}

}  // namespace moehub
