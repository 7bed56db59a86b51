// Passes TCP connections on within this machine, and delays them on command. It reads lines from its input:
//
//   listen TARGET_PORT         prints a new port, whose connections go to the target
//   delay PORT MICROSECONDS    sets the delay, each way, of that port's connections

#include <atomic>
#include <chrono>
#include <deque>
#include <iostream>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <utility>

#include <boost/asio.hpp>

#include "base/parallel.h"

namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Delay = std::atomic<std::chrono::microseconds>;
using Socket = std::shared_ptr<tcp::socket>;

// One direction of a connection.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  Pipe(Socket from, Socket to, const Delay& delay)
      : from_(std::move(from)), to_(std::move(to)), delay_(delay), timer_(from_->get_executor()) {}

  void read() {
    from_->async_read_some(asio::buffer(buffer_), [this, self = shared_from_this()](auto error, size_t size) {
      held_.push_back({std::chrono::steady_clock::now() + delay_.load(), {buffer_.data(), size}});
      if (held_.size() == 1) write_when_due();
      if (!error) read();
    });
  }

 private:
  struct Chunk {
    std::chrono::steady_clock::time_point due;
    std::string bytes;  // none at the connection's end
  };

  void write_when_due() {
    if (held_.front().due <= std::chrono::steady_clock::now()) return write();
    timer_.expires_at(held_.front().due);
    timer_.async_wait([this, self = shared_from_this()](auto) { write(); });
  }

  void write() {
    asio::async_write(*to_, asio::buffer(held_.front().bytes),
                      [this, self = shared_from_this()](auto error, size_t size) {
                        if (error || size == 0) {
                          from_->close();
                          return to_->close();
                        }
                        held_.pop_front();
                        if (!held_.empty()) write_when_due();
                      });
  }

  Socket from_;
  Socket to_;
  const Delay& delay_;
  asio::steady_timer timer_;
  std::array<char, 64 << 10> buffer_{};
  std::deque<Chunk> held_;
};

tcp::endpoint loopback(uint16_t port) { return {asio::ip::address_v4::loopback(), port}; }

// Each has a thread. With one for all, a busy node's links lag even when they are not delayed.
struct Listener {
  explicit Listener(uint16_t target_port) : target(loopback(target_port)) {
    accept();
    thread = std::jthread([this] {
      moehub::take_short_turns();
      io.run();
    });
  }
  ~Listener() { io.stop(); }

  void accept() {
    acceptor.async_accept([this](boost::system::error_code error, tcp::socket accepted) {
      accept();
      const Socket near = std::make_shared<tcp::socket>(std::move(accepted));
      const Socket far = std::make_shared<tcp::socket>(acceptor.get_executor());
      if (error || far->connect(target, error)) return;
      for (const auto& [from, to] : {std::pair(near, far), std::pair(far, near)}) {
        to->set_option(tcp::no_delay(true));
        std::make_shared<Pipe>(from, to, delay)->read();
      }
    });
  }

  asio::io_context io{1};
  tcp::acceptor acceptor{io, loopback(0)};
  uint16_t port = acceptor.local_endpoint().port();
  tcp::endpoint target;
  Delay delay{};
  std::jthread thread;
};

}  // namespace

int main() try {
  std::map<uint16_t, std::unique_ptr<Listener>> listeners;
  std::string command;
  for (uint16_t port = 0; std::cin >> command >> port;) {
    if (int64_t delay = 0; command == "delay" && std::cin >> delay) {
      listeners.at(port)->delay = std::chrono::microseconds(delay);
      continue;
    }
    auto listener = std::make_unique<Listener>(port);
    const uint16_t own = listener->port;
    listeners[own] = std::move(listener);
    std::cout << own << '\n' << std::flush;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
