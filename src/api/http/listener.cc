#include "api/http/listener.h"

#include <pthread.h>

#include <thread>
#include <vector>

#include <fmt/format.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "api/http/connection.h"
#include "base/probe.h"
#include "base/sockets.h"

namespace moehub {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// Without it the kernel would hold megabytes of rendered text for each reader that stalls.
constexpr int kUnsentBytes = 64 << 10;
constexpr auto kPauseWhenOutOfDescriptors = std::chrono::milliseconds(50);

Result<std::shared_ptr<asio::ssl::context>> load_tls(const ListenOptions& options) {
  if (options.tls_certificate.empty() && options.tls_key.empty()) return nullptr;
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  error_code error;
  if (context->use_certificate_chain_file(options.tls_certificate, error)) {
    return fail(fmt::format("cannot use the TLS certificate '{}': {}", options.tls_certificate.string(),
                            error.message()));
  }
  if (context->use_private_key_file(options.tls_key, asio::ssl::context::pem, error)) {
    return fail(fmt::format("cannot use the TLS key '{}': {}", options.tls_key.string(), error.message()));
  }
  return context;
}

class TcpListener final : public Listener {
 public:
  TcpListener(const ListenOptions& options, std::shared_ptr<asio::ssl::context> tls)
      : site_(std::make_shared<Site>(options.limits, std::move(tls))) {
    const tcp::endpoint wanted =
        *tcp::resolver(io_).resolve(options.host, std::to_string(options.port)).begin();
    acceptor_ = tcp::acceptor(io_, wanted);
    endpoint_ = acceptor_.local_endpoint();
  }
  ~TcpListener() override { stop(); }

  uint16_t port() const override { return endpoint_.port(); }
  bool is_loopback() const override { return endpoint_.address().is_loopback(); }
  uint32_t connections() const override { return site_->connections; }

  void add_handler(HttpHandler& handler, asio::io_context* io) override {
    seats_.push_back({&handler, io != nullptr ? io : &io_});
  }

  void start() override {
    accept_next();
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "http-accept");
      io_.run();
      acceptor_.close();
      // The aborted accept holds a socket of another io_context, which may be destroyed before ours.
      io_.restart();
      io_.poll();
    });
  }

  void stop() override {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  struct Seat {
    HttpHandler* handler;
    asio::io_context* io;
  };

  void accept_next() {
    const Seat seat = seats_[accepted_++ % seats_.size()];
    acceptor_.async_accept(*seat.io, [this, seat](error_code error, HttpSocket socket) {
      if (!acceptor_.is_open()) return;
      if (error) {
        MOEHUB_PROBE("api.accept_failed");
        pause_.expires_after(kPauseWhenOutOfDescriptors);
        pause_.async_wait([this](error_code) { accept_next(); });
        return;
      }
      tune(socket.native_handle());
      asio::post(*seat.io, [socket = std::move(socket), site = site_, seat]() mutable {
        serve_connection(std::move(socket), std::move(site), *seat.handler);
      });
      accept_next();
    });
  }

  // The kernel times a stalled reader for us, so that no timer is touched for each token.
  void tune(int socket) const {
    tune_for_latency(socket);
    set_socket_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentBytes);
    set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
                      static_cast<int>(site_->limits.write_timeout / kMillisecond));
  }

  std::shared_ptr<Site> site_;
  asio::io_context io_;
  tcp::acceptor acceptor_{io_};
  asio::steady_timer pause_{io_};
  tcp::endpoint endpoint_;
  std::vector<Seat> seats_;
  size_t accepted_ = 0;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::open(const ListenOptions& options) {
  auto tls = load_tls(options);
  if (!tls) return tl::unexpected(tls.error());
  try {
    return std::make_unique<TcpListener>(options, std::move(*tls));
  } catch (const boost::system::system_error& error) {
    return fail(
        fmt::format("cannot listen on {}:{}: {}", options.host, options.port, error.code().message()));
  }
}

}  // namespace moehub
