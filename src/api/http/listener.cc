#include "api/http/listener.h"

#include <pthread.h>

#include <thread>
#include <vector>

#include <fmt/format.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "api/http/connection.h"
#include "api/http/server_tls.h"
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
constexpr auto kPauseWhenCrowded = std::chrono::milliseconds(2);

class TcpListener final : public Listener {
 public:
  TcpListener(const ListenOptions& options, std::shared_ptr<asio::ssl::context> tls)
      : site_(std::make_shared<Site>(options, std::move(tls))) {
    const tcp::endpoint wanted =
        *tcp::resolver(io_).resolve(options.host, std::to_string(options.port)).begin();
    acceptor_ = tcp::acceptor(io_, wanted);
    endpoint_ = acceptor_.local_endpoint();
  }
  ~TcpListener() override { stop(); }

  uint16_t port() const override { return endpoint_.port(); }
  bool is_loopback() const override { return endpoint_.address().is_loopback(); }
  uint32_t connections() const override { return site_->serving; }
  bool holds_bodies() const override { return site_->bodies->is_in_use(); }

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
    site_->closing = true;
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  struct Seat {
    HttpHandler* handler;
    asio::io_context* io;
  };

  void accept_after(std::chrono::milliseconds pause) {
    pause_.expires_after(pause);
    pause_.async_wait([this](error_code) {
      if (acceptor_.is_open()) accept_next();
    });
  }

  void accept_next() {
    if (site_->crowded()) return accept_after(kPauseWhenCrowded);
    const Seat seat = seats_[accepted_++ % seats_.size()];
    acceptor_.async_accept(*seat.io, [this, seat](error_code error, HttpSocket socket) {
      if (!acceptor_.is_open()) return;
      if (error) {
        MOEHUB_PROBE("api.accept_failed");
        return accept_after(kPauseWhenOutOfDescriptors);
      }
      tune(socket.native_handle());
      asio::post(*seat.io, [socket = std::move(socket), ticket = ConnectionTicket(site_), seat]() mutable {
        serve_connection(std::move(socket), std::move(ticket), *seat.handler);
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
  const bool plain = options.tls_certificate.empty() && options.tls_key.empty();
  auto tls = plain ? nullptr : load_server_tls(options.tls_certificate, options.tls_key);
  if (!tls) return tl::unexpected(tls.error());
  try {
    return std::make_unique<TcpListener>(options, std::move(*tls));
  } catch (const boost::system::system_error& error) {
    return fail(
        fmt::format("cannot listen on {}:{}: {}", options.host, options.port, error.code().message()));
  }
}

}  // namespace moehub
