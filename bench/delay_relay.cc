// Passes TCP connections on within this machine, and delays them on command. It reads lines from its input:
//
//   listen TARGET_PORT         prints a new port, whose connections go to the target
//   delay PORT MICROSECONDS    sets the delay, each way, of that port's connections
//   lose PORT MILLIONTHS       holds up that share of their writes for 21 ms, as a resend does
//   narrow PORT BYTES          stops a connection at its first larger write, as too small an MTU does; 0 for
//   none

#include <atomic>
#include <chrono>
#include <deque>
#include <iostream>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <thread>
#include <utility>

#include <boost/asio.hpp>

#include "base/parallel.h"

namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Socket = std::shared_ptr<tcp::socket>;

struct Faults {
  std::atomic<int64_t> delay_us;
  std::atomic<int64_t> lost_millionths;
  std::atomic<int64_t> most_bytes;
};

// One direction of a connection.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  Pipe(Socket from, Socket to, const Faults& faults)
      : from_(std::move(from)), to_(std::move(to)), faults_(faults), timer_(from_->get_executor()) {}

  void read() {
    from_->async_read_some(asio::buffer(buffer_), [this, self = shared_from_this()](auto error, size_t size) {
      if (const size_t most = faults_.most_bytes; most > 0 && size > most) return;
      const bool is_lost = std::uniform_int_distribution(0, 999'999)(random_) < faults_.lost_millionths;
      const std::chrono::microseconds delay(faults_.delay_us + (is_lost ? 21'000 : 0));
      held_.push_back({std::chrono::steady_clock::now() + delay, {buffer_.data(), size}});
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
  const Faults& faults_;
  std::minstd_rand random_{std::random_device()()};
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
        std::make_shared<Pipe>(from, to, faults)->read();
      }
    });
  }

  asio::io_context io{1};
  tcp::acceptor acceptor{io, loopback(0)};
  uint16_t port = acceptor.local_endpoint().port();
  tcp::endpoint target;
  Faults faults{};
  std::jthread thread;
};

}  // namespace

int main() try {
  std::map<uint16_t, std::unique_ptr<Listener>> listeners;
  std::string command;
  for (uint16_t port = 0; std::cin >> command >> port;) {
    if (int64_t value = 0; command != "listen" && std::cin >> value) {
      Faults& faults = listeners.at(port)->faults;
      (command == "delay"  ? faults.delay_us
       : command == "lose" ? faults.lost_millionths
                           : faults.most_bytes) = value;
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
