#include "net/lane_loop.h"

#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <cerrno>

#include <fmt/core.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/check.h"
#include "base/parallel.h"
#include "base/wiping.h"
#include "protocol/supply.h"

namespace moehub {
namespace {

namespace asio = boost::asio;

constexpr uint64_t kBellKey = 0;
// After a pause this long, whatever arrived meanwhile is read before an actor may judge its peers.
constexpr Micros kStaleLook = 50 * kMillisecond;
constexpr Micros kPollingPatience = 2 * kMillisecond;
// A lane polls only after a run of waits that polling would have covered. Heartbeats never make one.
constexpr uint32_t kShortWaitsToPoll = 16;

// Starts a message between two lanes of one process: the sender, and a frame's header.
struct Letter {
  Lane from = 0;
  uint32_t size = 0;
  MessageKind kind = 0;
};

std::chrono::steady_clock::time_point time_point_of(Micros time) {
  return std::chrono::steady_clock::time_point(std::chrono::microseconds(time));
}

std::string thread_name(Lane lane) {
  if (lane == kSupplyLane) return "supply";
  if (lane >= kFirstApiLane) return fmt::format("api{}", lane - kFirstApiLane);
  return lane >= kFirstHubLane ? fmt::format("hub{}", lane - kFirstHubLane) : "control";
}

}  // namespace

// A lane with an io_context sleeps in it, and there watches its own epoll descriptor.
class LaneLoop::AsioGuest {
 public:
  explicit AsioGuest(int epoll) : watcher_(io, epoll) {}
  AsioGuest(const AsioGuest&) = delete;
  AsioGuest& operator=(const AsioGuest&) = delete;
  ~AsioGuest() { watcher_.release(); }

  // Runs at least one handler.
  void sleep_until(Micros deadline) {
    if (!std::exchange(watching_, true))
      watcher_.async_wait(asio::posix::descriptor_base::wait_read, [this](auto) { watching_ = false; });
    if (deadline < alarm_at_) {
      alarm_at_ = deadline;
      alarm_.expires_at(time_point_of(deadline));
      alarm_.async_wait([this](auto cancelled) {
        if (!cancelled) alarm_at_ = kNever;
      });
    }
    io.run_one();
  }

  void run_ready() {
    constexpr int kHandlersPerTurn = 256;  // so that busy sockets cannot starve the actors
    for (int count = 0; count < kHandlersPerTurn && io.poll_one() > 0; ++count) {
    }
  }

  asio::io_context io{1};

 private:
  asio::executor_work_guard<asio::io_context::executor_type> keep_running_{io.get_executor()};
  asio::posix::stream_descriptor watcher_;
  bool watching_ = false;
  asio::steady_timer alarm_{io};
  Micros alarm_at_ = kNever;
};

LaneLoop::LaneLoop(Address self, const Siblings& siblings, Door& door, Micros delay)
    : self_(self),
      siblings_(siblings),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      peers_(self.lane(), door, epoll_.get(), delay),
      polling_(kPollingPatience) {
  // Edge-triggered, so that the bell never has to be read.
  epoll_event event{EPOLLIN | EPOLLET, {.u64 = kBellKey}};
  MOEHUB_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, bell_.get(), &event) == 0);
}

LaneLoop::~LaneLoop() = default;

asio::io_context& LaneLoop::io() {
  if (!asio_) asio_ = std::make_unique<AsioGuest>(epoll_.get());
  return asio_->io;
}

void LaneLoop::send_bytes(Address to, MessageKind kind, ByteView body) {
  send_in_place(to, kind, [body](Bytes& out) { out.insert(out.end(), body.begin(), body.end()); });
}

void LaneLoop::send_in_place(Address to, MessageKind kind, const AppendBody& append) {
  if (to.node() != self_.node()) return peers_.send(to, kind, append);
  if (!siblings_[to.lane()]) return;
  wire::encode(self_.lane(), outboxes_[to.lane()]);
  append_frame_in_place(outboxes_[to.lane()], kind, append);
}

size_t LaneLoop::backlog(Address peer) const {
  if (peer.node() != self_.node()) return peers_.backlog(peer);
  const std::unique_ptr<LaneLoop>& sibling = siblings_[peer.lane()];
  return sibling ? outboxes_[peer.lane()].size() + sibling->mail_bytes_.load(std::memory_order_relaxed) : 0;
}

std::optional<uint64_t> LaneLoop::departures(Address peer) const {
  return peer.node() == self_.node() ? std::nullopt : std::optional(peers_.departures(peer));
}

template <typename Change>
void LaneLoop::leave_mail(Change change) {
  State was = State::kAwake;
  {
    const std::lock_guard lock(mutex_);
    change(mail_);
    mail_bytes_.store(mail_.messages.size(), std::memory_order_relaxed);
    has_mail_ = true;
    was = std::exchange(state_, State::kAwake);
  }
  if (was == State::kListening) eventfd_write(bell_.get(), 1);
  if (was == State::kNapping) nap_.notify_one();
}

void LaneLoop::wake() {
  leave_mail([](Mail&) {});
}

void LaneLoop::post(std::function<void()> task) {
  leave_mail([&](Mail& mail) { mail.tasks.push_back(std::move(task)); });
}

void LaneLoop::hand_over(Arrival arrival) {
  leave_mail([&](Mail& mail) { mail.arrivals.push_back(std::move(arrival)); });
}

void LaneLoop::break_links_to(NodeId node) {
  post([this, node] { peers_.break_links_to(node); });
}

void LaneLoop::start() {
  thread_ = std::thread([this] { run(); });
}

void LaneLoop::stop() {
  if (!thread_.joinable()) return;
  post([this] { stopping_ = true; });
  thread_.join();
  peers_.close_all();
}

void LaneLoop::run() {
  pthread_setname_np(pthread_self(), thread_name(self_.lane()).c_str());
  // The default slack of 50 us would be a third of the usual injected delay.
  prctl(PR_SET_TIMERSLACK, 1);
  take_short_turns();
  Micros deadline = 0;
  // By the wall clock, so that workers in step pause together rather than one after another.
  const auto next_wipe = [this] { return clock_.now() + kWipePeriod - clock_.wall() % kWipePeriod; };
  Micros wipe_at = next_wipe();
  while (!stopping_) {
    const Micros idle_since = clock_.now();
    wait_until(std::min(deadline, wipe_at));
    const Micros waited = looked_at_ - idle_since;
    deliver();
    deadline = poll();
    flush();
    note_turn(waited);
    if (looked_at_ < wipe_at) continue;
    drop_buffers();
    wipe_at = next_wipe();
  }
}

void LaneLoop::drop_buffers() {
  for (Actor* actor : actors_) actor->drop_buffers();
  peers_.drop_buffers();
  for (Bytes& outbox : outboxes_) outbox.shrink_to_fit();
  opened_.messages.shrink_to_fit();
  wipe_thread();
  const std::lock_guard lock(mutex_);
  mail_.messages.shrink_to_fit();
}

void LaneLoop::note_turn(Micros waited) {
  short_waits_ =
      waited < kPollingPatience ? std::min(short_waits_ + 1, 8 * kShortWaitsToPoll) : short_waits_ / 4;
  // No step waits for a coordinator's other lanes, which would only take cores from its hubs.
  const bool carries_steps =
      !asio_ && self_.lane() != kSupplyLane && (self_.lane() != kControlLane || !siblings_[kFirstHubLane]);
  if (short_waits_ >= kShortWaitsToPoll && carries_steps) polling_.note_work(clock_.now());
}

// Returns early when there is something to deliver. Whatever the sockets held has then been read.
void LaneLoop::wait_until(Micros deadline) {
  deadline = std::min(deadline, peers_.next_dial());
  const auto until = [&] { return has_mail_ ? 0 : std::min(deadline, peers_.arrived().next_due()); };
  do {
    if (const Micros now = clock_.now(); until() <= now || stays_awake(now)) {
      if (asio_) asio_->run_ready();
      look(0);
    } else {
      sleep_until(until(), now);
    }
  } while (!asio_ && until() > clock_.now());
}

bool LaneLoop::stays_awake(Micros now) {
  if (!idle_work_ || !idle_work_()) return polling_.goes_on(now);
  polling_.note_work(clock_.now());
  return true;
}

void LaneLoop::sleep_until(Micros until, Micros now) {
  // What arrives while a message is held is due after it, so the sockets need not wake the lane.
  const bool listens = peers_.arrived().next_due() == kNever || asio_;
  std::unique_lock lock(mutex_);
  if (!has_mail_) {
    sleeps_.add(1);
    state_ = listens ? State::kListening : State::kNapping;
    if (listens) {
      lock.unlock();
      if (asio_) {
        asio_->sleep_until(until);
      } else {
        look(until == kNever ? kNever : until - now);
      }
      lock.lock();
    } else {
      nap_.wait_until(lock, time_point_of(until), [this] { return has_mail_.load(); });
    }
    state_ = State::kAwake;
    if (listens && !asio_) return;
  }
  lock.unlock();
  if (asio_) asio_->run_ready();
  look(0);
}

void LaneLoop::look(Micros timeout) {
  events_.resize(peers_.link_count() + 1);
  const timespec time{timeout / kSecond, timeout % kSecond * 1000};
  int count =
      epoll_pwait2(epoll_.get(), events_.data(), events_.size(), timeout == kNever ? nullptr : &time, {});
  // Being stopped and continued interrupts the wait, just when there is most to read.
  while (count < 0 && errno == EINTR) count = epoll_wait(epoll_.get(), events_.data(), events_.size(), 0);
  MOEHUB_CHECK(count >= 0);
  const Micros previous_look = std::exchange(looked_at_, clock_.now());
  const auto links_end = std::remove_if(events_.begin(), events_.begin() + count,
                                        [](const epoll_event& event) { return event.data.u64 == kBellKey; });
  peers_.on_ready({events_.begin(), links_end}, previous_look);
}

void LaneLoop::deliver() {
  if (has_mail_) {
    {
      const std::lock_guard lock(mutex_);
      std::swap(mail_, opened_);
      mail_bytes_.store(0, std::memory_order_relaxed);
      has_mail_ = false;
    }
    for (Arrival& arrival : opened_.arrivals) peers_.adopt(std::move(arrival));
    for (const auto& task : opened_.tasks) task();
    ByteView rest = opened_.messages;
    for (Letter letter; !rest.empty() && wire::decode_prefix(rest, letter); rest = rest.subspan(letter.size))
      on_message({Address::of(self_.node(), letter.from), letter.kind, rest.first(letter.size)});
    opened_.arrivals.clear();
    opened_.tasks.clear();
    recycle(opened_.messages);
  }
  peers_.arrived().release(clock_.now(), *this);
}

void LaneLoop::on_message(const Envelope& envelope) {
  for (Actor* actor : actors_) actor->on_message(envelope);
}

void LaneLoop::on_link_down(Address peer) {
  for (Actor* actor : actors_) actor->on_link_down(peer);
}

Micros LaneLoop::poll() {
  Micros deadline = kNever;
  for (Actor* actor : actors_) {
    if (clock_.now() - looked_at_ > kStaleLook) {
      look(0);
      deliver();
      deadline = 0;  // the actors before this one have not been polled since
    }
    deadline = std::min(deadline, actor->poll());
  }
  return deadline;
}

void LaneLoop::flush() {
  peers_.flush();
  for (Lane lane = 0; lane < kLaneLimit; ++lane) {
    Bytes& outbox = outboxes_[lane];
    if (outbox.empty()) continue;
    siblings_[lane]->leave_mail([&](Mail& mail) {
      if (mail.messages.empty()) return mail.messages.swap(outbox);
      mail.messages.insert(mail.messages.end(), outbox.begin(), outbox.end());
    });
    recycle(outbox);
  }
}

void LaneLoop::add_traffic(Traffic& total) const {
  peers_.add_traffic(total);
  total.sleeps += sleeps_.get();
}

}  // namespace moehub
