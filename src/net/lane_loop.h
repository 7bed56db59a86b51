#pragma once

#include <array>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/polling.h"
#include "net/lane.h"
#include "net/peers.h"

namespace moehub {

// The thread behind a LaneHost. As an Actor it stands for all of the lane's actors.
class LaneLoop final : public LaneHost, private Actor {
 public:
  using Siblings = std::array<std::unique_ptr<LaneLoop>, kLaneLimit>;

  LaneLoop(Address self, const Siblings& siblings, Door& door, Micros delay);
  ~LaneLoop() override;

  Address self() const override { return self_; }
  void send_bytes(Address to, MessageKind kind, ByteView body) override;
  size_t backlog(Address peer) const override;
  std::optional<uint64_t> departures(Address peer) const override;
  std::optional<Micros> round_trip(Address peer) const override { return peers_.round_trip(peer); }
  void hang_up(Address peer) override { peers_.hang_up(peer); }
  void add(Actor& actor) override { actors_.push_back(&actor); }
  void share_links_with(ThreadPool& pool) override { peers_.share_with(pool); }
  void set_idle_work(std::function<bool()> work) override { idle_work_ = std::move(work); }
  boost::asio::io_context& io() override;
  void wake() override;
  void post(std::function<void()> task) override;

  void start();
  void stop();
  // These are thread-safe.
  void hand_over(Arrival arrival);
  void break_links_to(NodeId node);
  void add_traffic(Traffic& total) const;

 private:
  class AsioGuest;
  enum class State : uint8_t { kAwake, kListening, kNapping };
  // What other threads leave for this lane.
  struct Mail {
    Bytes messages;
    std::vector<std::function<void()>> tasks;
    std::vector<Arrival> arrivals;
  };

  void send_in_place(Address to, MessageKind kind, const AppendBody& append) override;
  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() override;
  void drop_buffers() override;

  void run();
  void wait_until(Micros deadline);
  bool stays_awake(Micros now);
  void sleep_until(Micros until, Micros now);
  void note_turn(Micros waited);
  void look(Micros timeout);
  void deliver();
  void flush();
  template <typename Change>
  void leave_mail(Change change);

  const Address self_;
  const Siblings& siblings_;
  SystemClock clock_;
  Descriptor epoll_;
  Descriptor bell_;
  Peers peers_;
  std::vector<Actor*> actors_;
  std::vector<epoll_event> events_;
  Micros looked_at_ = 0;
  std::array<Bytes, kLaneLimit> outboxes_;
  Mail opened_;
  Counter sleeps_;
  std::function<bool()> idle_work_;
  Polling polling_;
  uint32_t short_waits_ = 0;

  std::mutex mutex_;
  std::condition_variable nap_;
  State state_ = State::kAwake;
  std::atomic<bool> has_mail_ = false;  // set under the mutex
  std::atomic<size_t> mail_bytes_ = 0;  // likewise
  Mail mail_;

  bool stopping_ = false;
  std::unique_ptr<AsioGuest> asio_;
  std::thread thread_;
};

}  // namespace moehub
