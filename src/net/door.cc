#include "net/door.h"

#include <pthread.h>

#include <array>
#include <cerrno>
#include <map>
#include <random>
#include <thread>
#include <vector>

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "net/acceptors.h"
#include "protocol/ballast.h"
#include "protocol/name_is_taken.h"
#include "protocol/supply.h"

namespace moehub {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using namespace std::chrono_literals;

constexpr auto kConnectLimit = 1500ms;  // room for one lost SYN; after that a fresh dial is quicker
constexpr auto kHandshakeLimit = 5s;
constexpr size_t kMaxHandshakes = 1024;  // of accepted connections, which have proved nothing yet

// Logs each distinct line at most once a period, and only so many of them.
class QuietLog {
 public:
  void warn(const std::string& line) {
    const auto now = std::chrono::steady_clock::now();
    std::erase_if(logged_, [&](const auto& entry) { return now - entry.second > 30s; });
    if (logged_.size() < 64 && logged_.emplace(line, now).second) spdlog::warn("{}", line);
  }

 private:
  std::map<std::string, std::chrono::steady_clock::time_point> logged_;
};

using HostAndPort = std::pair<std::string, uint16_t>;
using Endpoints = std::vector<tcp::endpoint>;

// A connection on its way to becoming a link.
struct Attempt {
  explicit Attempt(asio::io_context& io) : socket(io), watcher(io), deadline(io) {}
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() { watcher.release(); }

  tcp::socket socket;                      // until connected
  std::unique_ptr<Link> link;              // afterwards
  asio::posix::stream_descriptor watcher;  // borrows the link's descriptor
  asio::steady_timer deadline;
  std::string label;  // for the log
  bool dialling = false;
  tcp::endpoint reached;
  Hello hello;  // the peer's
  Lane lane = 0;
  Address peer;
  bool greeted = false;
  bool over = false;
};
using AttemptPtr = std::shared_ptr<Attempt>;

constexpr const char* kLargePacketsAreLost =
    "small packets reach it but large ones are lost, so check the MTU of both hosts and of the ports between";

// Just after a read has failed. The kernel gives up after 3 s without an acknowledgement, which even a
// frozen peer's would have sent.
bool was_hello_dropped(const Attempt& attempt) { return attempt.greeted && errno == ETIMEDOUT; }

struct LookUp {
  std::vector<AttemptPtr> waiting;
  std::jthread thread;
};

class AsioDoor final : public Door {
 public:
  AsioDoor(const NetworkOptions& options, Handler handler)
      : options_(options),
        node_(node_id_of(options.identity.name)),
        boot_(uint64_t{std::random_device()()} << 32 | std::random_device()()),
        handler_(std::move(handler)),
        tls_(options.secret, options.gateway) {}
  ~AsioDoor() override { AsioDoor::stop(); }

  Result<> bind() {
    if (options_.gateway) return {};
    return listen_at(io_, options_.host, options_.port).map([this](Acceptors acceptors) {
      acceptors_ = std::move(acceptors);
      port_ = acceptors_.front().local_endpoint().port();
      std::string& address = options_.identity.address;
      error_code unknown;
      if (address.empty()) {
        address = acceptors_.front().local_endpoint().address().to_string();
      } else if (const auto found = tcp::resolver(io_).resolve(address, "0", unknown); !unknown) {
        address = found->endpoint().address().to_string();
      }
    });
  }

  void start() override {
    for (tcp::acceptor& acceptor : acceptors_) accept(acceptor);
    thread_ = std::thread([this] {
      const auto keep_running = asio::make_work_guard(io_);
      pthread_setname_np(pthread_self(), "door");
      io_.run();
    });
  }

  void stop() override {
    io_.stop();
    if (thread_.joinable()) thread_.join();
    error_code ignored;
    for (tcp::acceptor& acceptor : acceptors_) std::ignore = acceptor.close(ignored);
  }

  void dial(Lane from, Address to) override {
    asio::post(io_, [this, from, to] { look_up(from, to); });
  }

  void set_directory(Directory directory) override {
    asio::post(io_,
               [this, directory = std::move(directory)]() mutable { directory_ = std::move(directory); });
  }

  uint16_t port() const override { return port_; }

 private:
  void accept(tcp::acceptor& acceptor) {
    acceptor.async_accept([this, &acceptor](error_code error, tcp::socket socket) {
      if (error) {
        log_.warn("cannot accept a link: " + error.message());
        const auto pause = std::make_shared<asio::steady_timer>(io_, 100ms);
        pause->async_wait([this, &acceptor, pause](error_code) { accept(acceptor); });
        return;
      }
      auto attempt = std::make_shared<Attempt>(io_);
      attempt->label = "from " + socket.remote_endpoint(error).address().to_string();
      attempt->socket = std::move(socket);
      if (++accepted_handshakes_ > kMaxHandshakes) {
        give_up(*attempt, "too many handshakes are under way");
      } else {
        shake_hands(attempt);
      }
      accept(acceptor);
    });
  }

  void look_up(Lane from, Address to) {
    auto attempt = std::make_shared<Attempt>(io_);
    attempt->dialling = true;
    attempt->lane = from;
    attempt->peer = to;
    const DirectoryEntry* entry = find(to.node());
    if (!entry) return give_up(*attempt);
    attempt->label = fmt::format("to {} at {}:{}", entry->name, entry->host, entry->port);
    locate(*entry, attempt);
  }

  void locate(const DirectoryEntry& entry, const AttemptPtr& attempt) {
    error_code not_numeric;
    const auto address = asio::ip::make_address(entry.host, not_numeric);
    // A name takes a thread, which numeric addresses can do without.
    if (!not_numeric) return on_located(attempt, {tcp::endpoint(address, entry.port)});
    limit(attempt, kHandshakeLimit);
    resolve({entry.host, entry.port}, attempt);
  }

  void on_located(const AttemptPtr& attempt, const Endpoints& endpoints) {
    attempt->dialling ? connect(attempt, endpoints) : admit(*attempt, endpoints);
  }

  // Asio's own look-ups share one thread, so a name that hangs would hold up all others.
  void resolve(const HostAndPort& name, const AttemptPtr& attempt) {
    LookUp& look_up = look_ups_[name];
    std::erase_if(look_up.waiting, [](const AttemptPtr& earlier) { return earlier->over; });
    look_up.waiting.push_back(attempt);
    if (look_up.thread.joinable()) return;
    look_up.thread = std::jthread([this, name] {
      error_code error;
      const auto found = tcp::resolver(io_).resolve(name.first, std::to_string(name.second), error);
      asio::post(io_, [this, name, error, found] {
        const auto done = look_ups_.extract(name);
        for (const AttemptPtr& waiting : done.mapped().waiting) {
          if (error) give_up(*waiting, "its name is unknown: " + error.message());
          if (!waiting->over) on_located(waiting, Endpoints(found.begin(), found.end()));
        }
      });
    });
  }

  const DirectoryEntry* find(NodeId node) {
    const auto entry = directory_.find(node);
    if (entry != directory_.end()) return &entry->second;
    if (options_.on_unknown_node) options_.on_unknown_node();
    return nullptr;
  }

  void connect(const AttemptPtr& attempt, const Endpoints& endpoints) {
    limit(attempt, kConnectLimit);
    asio::async_connect(attempt->socket, endpoints,
                        [this, attempt](error_code error, const tcp::endpoint& reached) {
                          if (error || attempt->over) return give_up(*attempt);
                          attempt->reached = reached;
                          shake_hands(attempt);
                        });
  }

  void limit(const AttemptPtr& attempt, std::chrono::milliseconds time) {
    attempt->deadline.expires_after(time);
    attempt->deadline.async_wait([this, attempt](error_code cancelled) {
      if (!cancelled) give_up(*attempt);
    });
  }

  void shake_hands(const AttemptPtr& attempt) {
    limit(attempt, kHandshakeLimit);
    const auto role = attempt->dialling ? TlsSession::Role::kDialler : TlsSession::Role::kAcceptor;
    attempt->link = std::make_unique<Link>(Descriptor(attempt->socket.release()), tls_, role);
    attempt->watcher.assign(attempt->link->fd());
    write_and_wait(attempt);
  }

  // A flight is under 10 KB on an empty socket, so one write takes it all.
  void write_and_wait(const AttemptPtr& attempt) {
    if (!attempt->link->transmit()) return give_up(*attempt);
    attempt->watcher.async_wait(asio::posix::descriptor_base::wait_read, [this, attempt](error_code) {
      if (!attempt->over) read(attempt);
    });
  }

  void read(const AttemptPtr& attempt) {
    Link& link = *attempt->link;
    errno = 0;
    if (const auto received = link.receive(scratch_); !received)
      return give_up(*attempt, was_hello_dropped(*attempt) ? kLargePacketsAreLost : received.error().message);
    if (attempt->dialling && link.established() && !attempt->greeted) greet(*attempt);
    const std::optional<Frame> frame = link.next_frame();
    if (!frame && !link.frame_too_large()) return write_and_wait(attempt);

    const Result<Hello> hello =
        check_hello(frame && frame->kind == kHelloFrame ? frame->body : ByteView(), options_.identity);
    if (!attempt->dialling) {
      if (hello) {
        attempt->lane = hello->to.lane();
        attempt->peer = hello->from;
      }
      // Also when refusing, so that the other side can log the difference too.
      greet(*attempt);
    }
    if (!hello) return give_up(*attempt, hello.error().message);
    if (hello->from != attempt->peer || hello->to != Address::of(node_, attempt->lane))
      return give_up(*attempt, fmt::format("the cluster files of {:?} and this node give different addresses",
                                           hello->identity.name));
    if (link.from_gateway() && (directory_.contains(attempt->peer.node()) || attempt->lane != kControlLane))
      return give_up(*attempt, "it has only the gateways' secret, but acts as a node");
    if (!link.transmit()) return give_up(*attempt);
    attempt->hello = *hello;
    const DirectoryEntry* entry = link.from_gateway() ? nullptr : find(attempt->peer.node());
    if (!entry) return hand_over(*attempt);
    if (!attempt->dialling) return locate(*entry, attempt);
    answering_addresses_[attempt->reached] = hello->identity.address;
    hand_over(*attempt);
  }

  // A machine that was replaced may boot again, and must not speak for its successor.
  void admit(Attempt& attempt, const Endpoints& listed) {
    const Identity& peer = attempt.hello.identity;
    bool has_answered = false;
    for (const tcp::endpoint& endpoint : listed) {
      if (endpoint.address().to_string() == peer.address) return hand_over(attempt);
      const auto answering = answering_addresses_.find(endpoint);
      if (answering == answering_addresses_.end()) continue;
      if (answering->second == peer.address) return hand_over(attempt);
      has_answered = true;
    }
    const std::string address = listed.front().address().to_string();
    if (!has_answered) look_up(attempt.lane, attempt.peer);
    if (has_answered && attempt.lane == kControlLane && attempt.link->unsent_bytes() == 0)
      queue(attempt, NameIsTaken::kKind, encoded_message(NameIsTaken{address}));
    give_up(attempt, fmt::format("{:?} runs on {:?}, but this node's cluster file has it on {}", peer.name,
                                 peer.address, address));
  }

  void hand_over(Attempt& attempt) {
    finish(attempt, "");
    handler_(attempt.lane, {attempt.peer, std::move(attempt.link), attempt.hello.boot});
  }

  void greet(Attempt& attempt) {
    const Hello hello{options_.identity, boot_, Address::of(node_, attempt.lane), attempt.peer,
                      Bytes(kJumboFrameBytes)};
    queue(attempt, kHelloFrame, encode_hello(hello));
    attempt.greeted = true;
  }

  static void queue(Attempt& attempt, MessageKind kind, ByteView body) {
    Bytes frame;
    append_frame(frame, kind, body);
    attempt.link->take(frame);
  }

  void finish(Attempt& attempt, const std::string& refusal) {
    attempt.over = true;
    attempt.deadline.cancel();
    attempt.socket.close();
    attempt.watcher.release();
    if (!attempt.dialling) --accepted_handshakes_;
    // A supply link is accepted whatever the models, so it says nothing about the others.
    if (attempt.dialling && attempt.lane != kSupplyLane && options_.on_dialled)
      options_.on_dialled(attempt.peer.node(), refusal);
  }

  // A peer that is merely absent has no `refusal`, and membership reports it.
  void give_up(Attempt& attempt, const std::string& refusal = "") {
    if (attempt.over) return;
    if (!refusal.empty()) log_.warn(fmt::format("refused the link {}: {}", attempt.label, refusal));
    if (attempt.link) std::ignore = attempt.link->transmit();
    finish(attempt, refusal);
    attempt.link.reset();
    if (attempt.dialling) handler_(attempt.lane, {.peer = attempt.peer, .refused = !refusal.empty()});
  }

  NetworkOptions options_;
  const NodeId node_;
  const uint64_t boot_;
  const Handler handler_;
  const TlsContext tls_;
  asio::io_context io_{1};
  Acceptors acceptors_;
  std::map<HostAndPort, LookUp> look_ups_;
  uint16_t port_ = 0;
  Directory directory_;
  std::map<tcp::endpoint, std::string> answering_addresses_;  // which differ behind a proxy
  size_t accepted_handshakes_ = 0;
  QuietLog log_;
  std::array<uint8_t, 4096> scratch_{};
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<Door>> Door::open(const NetworkOptions& options, Handler handler) {
  auto door = std::make_unique<AsioDoor>(options, std::move(handler));
  return door->bind().map([&] { return std::unique_ptr<Door>(std::move(door)); });
}

}  // namespace moehub
