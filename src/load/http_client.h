#pragma once

// HTTP for many clients on one thread. Deadlines are found by a periodic sweep, so a token costs no timer.
// Never put co_await in a condition: GCC 12 miscompiles that in some coroutines.

#include <functional>
#include <optional>
#include <string>
#include <unordered_set>
#include <utility>
#include <vector>

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "load/target.h"

namespace moehub {

namespace asio = boost::asio;
class ClientConnection;

// One thread's event loop, and what it knows of each endpoint's health.
class ClientLoop {
 public:
  explicit ClientLoop(const Target& target);
  const Target& target() const { return target_; }

  void spawn(asio::awaitable<void> task);
  // The one call that other threads may make.
  void post(std::function<void()> action);
  // Returns when every spawned task has ended.
  void run();
  // Ends early at hang_up_all().
  asio::awaitable<void> sleep(Micros duration);

  // `wanted` if it is believed to serve, or else one that is, chosen by `spread`.
  size_t choose_endpoint(size_t wanted, size_t spread) const;
  // Avoids the endpoint until its /health says 200.
  void suspect(size_t endpoint) { health_[endpoint].suspected = true; }
  // Fails every request in progress.
  void hang_up_all();

 private:
  friend class ClientConnection;
  struct Health {
    Micros last_heard = 0;
    Micros next_probe = 0;
    bool suspected = false;
  };

  asio::awaitable<void> sweep();
  asio::awaitable<void> probe(size_t endpoint);
  asio::ssl::context& tls_context();

  const Target& target_;
  std::vector<Health> health_;
  std::unordered_set<ClientConnection*> connections_;
  std::unordered_set<asio::steady_timer*> sleepers_;
  std::optional<asio::ssl::context> tls_context_;
  size_t tasks_ = 0;
  asio::io_context io_{1};
};

struct ClientRequest {
  size_t endpoint = 0;
  ClientMethod method = ClientMethod::kGet;
  std::string path;
  std::string_view body;
  std::string_view key;
  std::string_view idempotency_key;
  Micros deadline = kNever;
};

// One request at a time, on a connection that is kept for the next if it can be.
class ClientConnection {
 public:
  enum class Failure : uint8_t { kNone, kBroken, kDeadline, kHungUp };

  explicit ClientConnection(ClientLoop& loop);
  ClientConnection(const ClientConnection&) = delete;
  ~ClientConnection();

  // These return false on a failure. `start` reads as far as the header, and `fetch` to the end.
  asio::awaitable<bool> start(const ClientRequest& request);
  asio::awaitable<bool> fetch(const ClientRequest& request);
  asio::awaitable<bool> read_more();
  asio::awaitable<bool> read_rest();

  unsigned status() const { return parser_->get().result_int(); }
  std::string_view header(std::string_view name) const { return parser_->get()[name]; }
  // The body so far; the caller may erase what it has used.
  std::string& body() { return parser_->get().body(); }
  bool complete() const { return parser_->is_done(); }
  Micros last_read_at() const { return last_read_at_; }
  Failure failure() const { return failure_; }
  const std::string& problem() const { return problem_; }

  void set_deadline(Micros deadline) { deadline_ = deadline; }
  void close(Failure why = Failure::kHungUp, std::string_view problem = "hung up");

 private:
  friend class ClientLoop;
  asio::awaitable<void> connect(const ApiEndpoint& endpoint);
  bool in_progress() const { return socket_.is_open() && !complete(); }
  bool succeeded(const boost::system::error_code& error);

  ClientLoop& loop_;
  asio::ip::tcp::socket socket_;
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls_;
  boost::beast::flat_buffer input_;
  std::optional<boost::beast::http::response_parser<boost::beast::http::string_body>> parser_;
  size_t endpoint_ = 0;
  Micros deadline_ = kNever;
  Micros last_read_at_ = 0;
  Failure failure_ = Failure::kNone;
  std::string problem_;
};

}  // namespace moehub
