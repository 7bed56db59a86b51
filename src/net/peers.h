#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <memory>
#include <unordered_map>
#include <vector>

#include "kernels/thread_pool.h"
#include "net/delay_line.h"
#include "net/door.h"
#include "net/transit.h"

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

  void share_with(ThreadPool& pool) { pool_ = &pool; }

  void send(Address to, MessageKind kind, const Transport::AppendBody& append);
  std::optional<Micros> round_trip(Address address) const;
  size_t backlog(Address address) const;
  uint64_t departures(Address address) const;
  void hang_up(Address address);
  void break_links_to(NodeId node);
  // Writes once to each peer that was sent to, and starts the dials that are due.
  void flush();
  // The time by which to flush again.
  Micros next_dial() const { return next_dial_; }

  void adopt(Arrival arrival);
  // Serves the links that epoll reported. `previous_look` is when epoll was asked before that.
  void on_ready(std::span<const epoll_event> events, Micros previous_look);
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
    Transits transits;
    size_t large_read = 0;  // the largest of its recent reads
  };
  struct Writing {
    Peer* peer = nullptr;
    Result<size_t> written;
  };
  struct Reading {
    Peer* peer = nullptr;
    Link* link = nullptr;
    uint32_t reads = 0;
    size_t bytes = 0;
    Micros arrived = 0;
    bool is_broken = false;
  };
  struct Stamped {
    Frame frame;
    uint32_t stamp = 0;
  };

  Peer& peer_at(Address address);
  void list(Peer& peer);
  void dial_when_due(Peer& peer);
  void for_each_link(size_t links, size_t bytes, const std::function<void(size_t)>& task);
  // These two touch only their own link, and may run on any thread.
  void write(Writing& writing) const;
  void read(Reading& reading) const;
  void write_all();
  void read_all(Micros previous_look);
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
  ThreadPool* pool_ = nullptr;
  std::vector<Writing> writings_;
  std::vector<Reading> readings_;
  Counter bytes_sent_, bytes_received_, messages_sent_, writes_, reads_, links_;
};

}  // namespace moehub
