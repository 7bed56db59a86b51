#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <memory>
#include <unordered_map>
#include <vector>

#include "net/delay_line.h"
#include "net/door.h"

namespace moehub {

// A total that one thread adds to and any may read.
class Counter {
 public:
  void add(int64_t amount) { value_.store(get() + amount, std::memory_order_relaxed); }
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

// One lane's links to lanes of other nodes: their queues, redialling and injected delay. Only the lane's
// thread may call it, except for add_traffic.
class Peers {
 public:
  // Registers each link with `epoll`, under a non-zero key.
  Peers(Lane lane, Door& door, int epoll, Micros delay);

  void send(Address to, MessageKind kind, ByteView body);
  size_t backlog(Address address) const;
  uint64_t departures(Address address) const;
  void hang_up(Address address);
  // Writes once to each peer that was sent to, and starts the dials that are due.
  void flush();
  // The time by which to flush again.
  Micros next_dial() const { return next_dial_; }

  void adopt(Arrival arrival);
  // Serves a link that epoll reported. `previous_look` is when epoll was asked before that.
  void on_ready(const epoll_event& event, Micros previous_look);
  DelayLine& arrived() { return arrived_; }
  size_t link_count() const { return links_.get(); }

  void drop_buffers();
  void close_all() { peers_.clear(); }
  void add_traffic(Traffic& total) const;

 private:
  struct Peer {
    Address address;
    std::unique_ptr<Link> link;
    // When both sides dial at once, each writes to the link that it got first and reads both. That loses
    // nothing and needs no agreement.
    std::unique_ptr<Link> crossed;
    uint64_t boot = 0;
    Micros linked_at = 0;
    Bytes queue;
    size_t largest_queued = 0;
    uint64_t departures = 0;
    bool listed = false;  // in to_write_
    bool overflowed = false;
    bool blocked = false;  // waiting for room in the socket
    bool dialling = false;
    Micros dial_at = 0;
    Micros backoff = 0;
    Micros last_due = 0;
  };
  struct Stamped {
    Frame frame;
    uint32_t stamp = 0;
  };

  Peer& peer_at(Address address);
  void list(Peer& peer);
  void write(Peer& peer);
  void dial_when_due(Peer& peer);
  bool read(Peer& peer, Link& link, Micros previous_look);
  bool hold_frames(Peer& peer, Link& link, Micros arrived, Micros previous_look);
  void watch(Peer& peer, const Link& link, int operation);
  void drop_links(Peer& peer);
  void close_links(Peer& peer);
  void fail(Peer& peer);

  const Lane lane_;
  Door& door_;
  const int epoll_;
  const Micros delay_;
  SystemClock clock_;
  std::unordered_map<Address, Peer> peers_;
  std::vector<Peer*> to_write_;
  std::vector<Peer*> to_dial_;
  Micros next_dial_ = kNever;
  DelayLine arrived_;
  std::vector<Stamped> batch_;
  Bytes scratch_;
  Counter bytes_sent_, bytes_received_, messages_sent_, writes_, reads_, links_;
};

}  // namespace moehub
