#include "api/http/listener.h"

#include <pthread.h>

#include <thread>
#include <vector>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "api/http/connection.h"
#include "api/http/server_tls.h"
#include "base/probe.h"
#include "base/sockets.h"
#include "net/acceptors.h"

namespace moehub {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// Without it the kernel would hold megabytes of rendered text for each reader that stalls.
constexpr int kUnsentBytes = 64 << 10;
constexpr auto kPauseWhenOutOfDescriptors = std::chrono::milliseconds(50);
constexpr auto kPauseWhenCrowded = std::chrono::milliseconds(2);

class TcpListener final : public Listener {
 public:
  TcpListener(const ListenOptions& options, std::shared_ptr<asio::ssl::context> tls)
      : site_(std::make_shared<Site>(options, std::move(tls))) {}
  ~TcpListener() override { stop(); }

  Result<> bind(const ListenOptions& options) {
    return listen_at(io_, options.host, options.port).map([this](Acceptors acceptors) {
      acceptors_ = std::move(acceptors);
      for (const tcp::acceptor& acceptor : acceptors_) {
        port_ = acceptor.local_endpoint().port();
        is_loopback_ &= acceptor.local_endpoint().address().is_loopback();
      }
    });
  }

  uint16_t port() const override { return port_; }
  bool is_loopback() const override { return is_loopback_; }
  uint32_t connections() const override { return site_->serving; }
  bool holds_bodies() const override { return site_->bodies->is_in_use(); }

  void add_handler(HttpHandler& handler, asio::io_context* io) override {
    seats_.push_back({&handler, io != nullptr ? io : &io_});
  }

  void start() override {
    for (tcp::acceptor& acceptor : acceptors_) accept_next(acceptor);
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "http-accept");
      io_.run();
      for (tcp::acceptor& acceptor : acceptors_) acceptor.close();
      // The aborted accept holds a socket of another io_context, which may be destroyed before ours.
      io_.restart();
      io_.poll();
    });
  }

  void stop() override {
    site_->closing = true;
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  struct Seat {
    HttpHandler* handler;
    asio::io_context* io;
  };

  void accept_after(tcp::acceptor& acceptor, std::chrono::milliseconds pause) {
    const auto timer = std::make_shared<asio::steady_timer>(io_, pause);
    timer->async_wait([this, &acceptor, timer](error_code) {
      if (acceptor.is_open()) accept_next(acceptor);
    });
  }

  void accept_next(tcp::acceptor& acceptor) {
    if (site_->crowded()) return accept_after(acceptor, kPauseWhenCrowded);
    const Seat seat = seats_[accepted_++ % seats_.size()];
    acceptor.async_accept(*seat.io, [this, &acceptor, seat](error_code error, HttpSocket socket) {
      if (!acceptor.is_open()) return;
      if (error) {
        MOEHUB_PROBE("api.accept_failed");
        return accept_after(acceptor, kPauseWhenOutOfDescriptors);
      }
      tune(socket.native_handle());
      asio::post(*seat.io, [socket = std::move(socket), ticket = ConnectionTicket(site_), seat]() mutable {
        serve_connection(std::move(socket), std::move(ticket), *seat.handler);
      });
      accept_next(acceptor);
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
  Acceptors acceptors_;
  uint16_t port_ = 0;
  bool is_loopback_ = true;
  std::vector<Seat> seats_;
  size_t accepted_ = 0;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::open(const ListenOptions& options) {
  const bool plain = options.tls_certificate.empty() && options.tls_key.empty();
  auto tls = plain ? nullptr : load_server_tls(options.tls_certificate, options.tls_key);
  if (!tls) return tl::unexpected(tls.error());
  auto listener = std::make_unique<TcpListener>(options, std::move(*tls));
  return listener->bind(options).map([&] { return std::unique_ptr<Listener>(std::move(listener)); });
}

}  // namespace moehub
