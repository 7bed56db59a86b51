#include "load/http_client.h"

#include <fmt/format.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "base/sockets.h"
#include "load/run_clock.h"

namespace moehub {
namespace {

using boost::system::error_code;

constexpr Micros kSweepPeriod = 20 * kMillisecond;
constexpr Micros kProbePeriod = 100 * kMillisecond;
constexpr size_t kReadBytes = 16 << 10;
// The most that Linux allows may go unanswered, so that a cut is judged by the client's own limits.
constexpr IdleProbes kIdleProbes{.after_s = 1, .every_s = 1, .most_unanswered = 127};

auto into(error_code& error) { return asio::redirect_error(asio::use_awaitable, error); }

void rethrow(const std::exception_ptr& exception) {
  if (exception) std::rethrow_exception(exception);
}

std::string serialize(const ClientRequest& request, const ApiEndpoint& endpoint) {
  constexpr std::array kMethods{"GET", "POST", "DELETE"};
  std::string text =
      fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\n", kMethods.at(static_cast<size_t>(request.method)),
                  request.path, endpoint.url.substr(endpoint.url.rfind('/') + 1));
  if (!request.key.empty()) text += fmt::format("Authorization: Bearer {}\r\n", request.key);
  if (!request.idempotency_key.empty())
    text += fmt::format("Idempotency-Key: {}\r\n", request.idempotency_key);
  if (request.method == ClientMethod::kPost) {
    text += fmt::format("Content-Type: application/json\r\nContent-Length: {}\r\n", request.body.size());
  }
  return text.append("\r\n").append(request.body);
}

}  // namespace

ClientLoop::ClientLoop(const Target& target)
    : target_(target), health_(target.endpoints.size(), {.last_heard = run_time()}) {}

void ClientLoop::spawn(asio::awaitable<void> task) {
  ++tasks_;
  asio::co_spawn(io_, std::move(task), [this](const std::exception_ptr& exception) {
    rethrow(exception);
    if (--tasks_ == 0) hang_up_all();
  });
}

void ClientLoop::post(std::function<void()> action) { asio::post(io_, std::move(action)); }

void ClientLoop::run() {
  asio::co_spawn(io_, sweep(), rethrow);
  io_.run();
}

asio::awaitable<void> ClientLoop::sleep(Micros duration) {
  asio::steady_timer timer(io_, std::chrono::microseconds(duration));
  sleepers_.insert(&timer);
  error_code woken;
  co_await timer.async_wait(into(woken));
  sleepers_.erase(&timer);
}

size_t ClientLoop::choose_endpoint(size_t wanted, size_t spread) const {
  wanted %= health_.size();
  if (!health_[wanted].suspected) return wanted;
  std::vector<size_t> serving;
  for (size_t i = 0; i < health_.size(); ++i) {
    if (!health_[i].suspected) serving.push_back(i);
  }
  return serving.empty() ? wanted : serving[spread % serving.size()];
}

void ClientLoop::hang_up_all() {
  for (ClientConnection* connection : connections_) {
    if (connection->in_progress()) connection->close();
  }
  for (asio::steady_timer* sleeper : sleepers_) sleeper->cancel();
}

asio::awaitable<void> ClientLoop::sweep() {
  while (tasks_ > 0) {
    const Micros now = run_time();
    std::vector<bool> awaited(health_.size());
    for (ClientConnection* connection : connections_) {
      if (!connection->in_progress()) continue;
      awaited[connection->endpoint_] = true;
      if (now > connection->deadline_) connection->close(ClientConnection::Failure::kDeadline, "timed out");
    }
    for (size_t i = 0; i < health_.size(); ++i) {
      Health& health = health_[i];
      const bool quiet = awaited[i] && now - health.last_heard > target_.frozen_after;
      if ((quiet || health.suspected) && now >= health.next_probe) {
        health.next_probe = kNever;
        asio::co_spawn(io_, probe(i), rethrow);
      }
    }
    co_await sleep(kSweepPeriod);
  }
  hang_up_all();
}

// Silence alone may be a paused cluster, where moving every stream would only add work. So ask first.
asio::awaitable<void> ClientLoop::probe(size_t endpoint) {
  ClientConnection connection(*this);
  const Micros started = run_time();
  const ClientRequest request{
      .endpoint = endpoint, .path = "/health", .deadline = started + target_.frozen_after};
  const bool answered = co_await connection.fetch(request);
  Health& health = health_[endpoint];
  health.next_probe = run_time() + kProbePeriod;
  if (answered) {
    health.suspected = connection.status() == 503;
  } else if (health.last_heard < started) {
    health.suspected = true;
    if (choose_endpoint(endpoint, 0) == endpoint) co_return;
    for (ClientConnection* other : connections_) {
      if (other->endpoint_ == endpoint) other->close(ClientConnection::Failure::kHungUp, "it seems frozen");
    }
  }
}

asio::ssl::context& ClientLoop::tls_context() {
  if (!tls_context_) {
    tls_context_.emplace(asio::ssl::context::tls_client).set_verify_mode(asio::ssl::verify_peer);
    if (target_.ca_file.empty()) {
      tls_context_->set_default_verify_paths();
    } else {
      tls_context_->load_verify_file(target_.ca_file);
    }
  }
  return *tls_context_;
}

ClientConnection::ClientConnection(ClientLoop& loop)
    : loop_(loop), socket_(loop.io_), parser_(std::in_place) {
  loop_.connections_.insert(this);
}

ClientConnection::~ClientConnection() { loop_.connections_.erase(this); }

void ClientConnection::close(Failure why, std::string_view problem) {
  if (failure_ == Failure::kNone) {
    failure_ = why;
    problem_ = problem;
  }
  error_code ignored;
  ignored = socket_.close(ignored);
}

bool ClientConnection::succeeded(const error_code& error) {
  if (error) close(Failure::kBroken, error.message());
  return failure_ == Failure::kNone;
}

asio::awaitable<void> ClientConnection::connect(const ApiEndpoint& endpoint) {
  error_code error;
  tls_.reset();
  input_.clear();
  for (const std::string& address : endpoint.addresses) {
    const asio::ip::tcp::endpoint peer(asio::ip::make_address(address), endpoint.port);
    std::ignore = socket_.close(error);
    co_await socket_.async_connect(peer, into(error));
    if (!error || failure_ != Failure::kNone) break;
  }
  if (!succeeded(error) || !succeeded(socket_.set_option(asio::ip::tcp::no_delay(true), error))) co_return;
  probe_while_idle(socket_.native_handle(), kIdleProbes);
  if (endpoint.tls) {
    tls_.emplace(socket_, loop_.tls_context());
    tls_->set_verify_callback(asio::ssl::host_name_verification(endpoint.host));
    if (endpoint.host != endpoint.addresses.front())
      SSL_set_tlsext_host_name(tls_->native_handle(), endpoint.host.c_str());
    co_await tls_->async_handshake(asio::ssl::stream_base::client, into(error));
  }
  succeeded(error);
}

asio::awaitable<bool> ClientConnection::start(const ClientRequest& request) {
  const bool reusable = socket_.is_open() && complete() && parser_->keep_alive() &&
                        endpoint_ == request.endpoint && run_time() - last_read_at_ < kSecond;
  if (!reusable) close();
  endpoint_ = request.endpoint;
  deadline_ = request.deadline;
  failure_ = Failure::kNone;
  parser_.emplace();
  parser_->eager(true);
  parser_->body_limit(boost::none);

  const ApiEndpoint& endpoint = loop_.target_.endpoints[endpoint_];
  if (!reusable) co_await connect(endpoint);
  if (failure_ != Failure::kNone) co_return false;
  const std::string text = serialize(request, endpoint);
  error_code error;
  if (tls_) {
    co_await asio::async_write(*tls_, asio::buffer(text), into(error));
  } else {
    co_await asio::async_write(socket_, asio::buffer(text), into(error));
  }
  bool ok = succeeded(error);
  while (ok && !parser_->is_header_done()) ok = co_await read_more();
  co_return ok;
}

asio::awaitable<bool> ClientConnection::read_more() {
  error_code error;
  size_t size = 0;
  if (tls_) {
    size = co_await tls_->async_read_some(input_.prepare(kReadBytes), into(error));
  } else {
    size = co_await socket_.async_read_some(input_.prepare(kReadBytes), into(error));
  }
  if (!succeeded(error)) co_return false;
  last_read_at_ = loop_.health_[endpoint_].last_heard = run_time();
  input_.commit(size);
  while (!error && input_.size() > 0 && !complete()) input_.consume(parser_->put(input_.data(), error));
  co_return error == boost::beast::http::error::need_more || succeeded(error);
}

asio::awaitable<bool> ClientConnection::read_rest() {
  bool ok = true;
  while (ok && !complete()) ok = co_await read_more();
  co_return ok;
}

asio::awaitable<bool> ClientConnection::fetch(const ClientRequest& request) {
  const bool started = co_await start(request);
  if (!started) co_return false;
  co_return co_await read_rest();
}

}  // namespace moehub
