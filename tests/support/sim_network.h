#pragma once

// Hosts actors on simulated time, keeping the promises of protocol/actor.h. One seed gives one run.
//
//   SimNetwork network(seed);
//   SimLane& lane = network.lane(Address::of(node));  // a Clock and a Transport
//   Echo echo(lane, lane);
//   lane.add(echo);
//   network.run_for(kSecond);

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <queue>
#include <random>
#include <set>
#include <tuple>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/check.h"
#include "protocol/actor.h"

namespace moehub {

class SimNetwork;

// One way, between two nodes.
struct LinkDelay {
  Micros least = 150;
  Micros jitter = 50;
  double loss = 0;  // the share of writes that must be sent again, and hold up those behind them
  Micros resend = 21 * kMillisecond;
};

// Lives as long as its network, also across crashes.
class SimLane final : public Transport, public Clock {
 public:
  SimLane(SimNetwork& network, Address self) : network_(network), self_(self) {}

  // The actor must live until its node crashes or the network runs no more. Brings a crashed lane back.
  void add(Actor& actor);
  // Has the actors polled soon, as another thread would.
  void wake();
  // For work that has just been done at once, but should seem to have taken this long.
  void backdate_next_reading(Micros by) { backdating_ = by; }

  Address self() const override { return self_; }
  void send_bytes(Address to, MessageKind kind, ByteView body) override;
  std::optional<uint64_t> departures(Address peer) const override {
    return links_.contains(peer) ? links_.at(peer)->departures : 0;
  }
  std::optional<Micros> round_trip(Address peer) const override {
    if (!links_.contains(peer)) return {};
    return links_.at(peer)->transit + links_.at(peer)->to->links_.at(self_)->transit;
  }
  Micros now() const override;
  Micros wall() const override;
  uint64_t times_set() const override { return times_set_; }

 private:
  friend class SimNetwork;

  void set_wall_skew(Micros skew) { times_set_ += std::exchange(wall_skew_, skew) != skew; }

  struct Packet {
    Micros due = 0;
    Address from;
    bool link_down = false;
    MessageKind kind = 0;
    Bytes body;
    Micros sent_at = 0;
  };
  struct Link {
    SimLane* from = nullptr;
    SimLane* to = nullptr;
    std::deque<Packet> packets;
    bool blocked = false;
    bool choked = false;  // by a packet that is too large
    LinkDelay delay;
    uint64_t departures = 0;  // but for those that a lane without actors refuses
    Micros transit = 0;       // of the oldest packet that came with the latest
  };

  void run_on();

  SimNetwork& network_;
  Address self_;
  std::vector<Actor*> actors_;
  std::vector<Packet> inbox_;
  std::unordered_map<Address, Link*> links_;
  Micros next_turn_ = kNever;
  Micros last_turn_ = 0;
  Micros slowness_ = 0;
  Micros wall_skew_ = 0;
  uint64_t times_set_ = 0;
  Micros head_start_ = 0;
  Micros jumped_ = 0;
  mutable Micros backdating_ = 0;
  Micros suspended_at_ = kNever;
  bool paused_ = false;
};

class SimNetwork {
 public:
  static constexpr Micros kWallAtStart = 1'800'000'000 * kSecond;

  explicit SimNetwork(uint64_t seed = 1) : random_(seed) {}

  // The least time between two turns of a lane; longer turns make larger batches.
  Micros turn_time = 10;
  // A message that a partition has held for this long breaks its link.
  Micros link_timeout = 2 * kSecond;
  // How far a node's monotonic clock is ahead of the network's, so that nodes need not keep one beat.
  std::function<Micros(NodeId)> head_start;
  // Sees every message as it is sent.
  std::function<void(Address to, const Envelope&)> on_send;

  // Made on first use. A lane without actors refuses links.
  SimLane& lane(Address address) {
    const auto [found, is_new] = lanes_.try_emplace(address, *this, address);
    if (is_new && head_start) found->second.jumped_ = found->second.head_start_ = head_start(address.node());
    return found->second;
  }

  Micros now() const { return now_; }
  std::mt19937_64& random() { return random_; }
  // Covers the time, ends and size of every message delivered: equal for two runs of one seed.
  uint64_t trace_hash() const { return trace_hash_; }

  // Calls `action` between turns. It may inflict any fault.
  void after(Micros delay, std::function<void()> action) {
    actions_.emplace(now_ + delay, std::move(action));
    events_.push({now_ + delay, ++event_count_, nullptr, nullptr});
  }

  void run_for(Micros duration) {
    run_until([] { return false; }, duration);
  }

  // False if `limit` passes first. Starts by polling every lane, so tests may call actors between runs.
  template <typename Condition>
  bool run_until(Condition&& done, Micros limit = 10 * kSecond) {
    for (auto& [address, lane] : lanes_) lane.wake();
    const Micros end = now_ + limit;
    while (!done()) {
      if (events_.empty() || events_.top().time > end) {
        now_ = end;
        return false;
      }
      run_next_event();
    }
    return true;
  }

  void set_delay(LinkDelay delay) {
    default_delay_ = delay;
    delays_.clear();
    refresh_links();
  }
  void set_delay(NodeId from, NodeId to, LinkDelay delay) {
    delays_[{from, to}] = delay;
    refresh_links();
  }

  // Forgets the node's actors, which the caller may then destroy; add new ones to restart it. The last
  // messages that it sent may be lost. Peers see their links break, late if the node is also cut off.
  void crash(NodeId node) {
    for_lanes_of(node, [](SimLane& lane) {
      lane.actors_.clear();
      lane.inbox_.clear();
      lane.run_on();
    });
    for (Link& link : links_) {
      if (link.to->self_.node() == node) drop_after(link, 0);
      if (link.from->self_.node() != node) continue;
      drop_after(link, random_() % (link.packets.size() + 1));
      report_broken(link);
    }
  }

  // A paused node keeps its links and its waiting messages, and its clock runs on.
  void pause(NodeId node) {
    for_lanes_of(node, [](SimLane& lane) { lane.paused_ = true; });
  }
  // Like a pause, but both of its clocks stand still, and stay behind.
  void suspend(NodeId node) {
    pause(node);
    for_lanes_of(node, [this](SimLane& lane) { lane.suspended_at_ = std::min(lane.suspended_at_, now_); });
  }
  bool is_suspended(NodeId node) { return lane(Address::of(node)).suspended_at_ != kNever; }
  void resume(NodeId node) {
    for_lanes_of(node, [](SimLane& lane) {
      lane.run_on();
      lane.wake();
    });
  }

  // Each turn of the node's lanes takes so much longer, as on cores that are slow or shared.
  void set_slowness(NodeId node, Micros slowness) {
    for_lanes_of(node, [slowness](SimLane& lane) { lane.slowness_ = slowness; });
  }

  // Like TCP, a partition holds messages back until it heals or the link times out.
  void cut_one_way(NodeId from, NodeId to) {
    cuts_.emplace(from, to);
    refresh_links();
  }
  void cut(NodeId first, NodeId second) {
    cut_one_way(first, second);
    cut_one_way(second, first);
  }
  void isolate(NodeId node) {
    for (const auto& [address, lane] : lanes_) {
      if (address.node() != node) cut(node, address.node());
    }
  }
  // As a port with too small an MTU. A link is cut from its first large message on, since hellos are large
  // too.
  void drop_large_packets(NodeId node) { narrow_ports_.insert(node); }
  void heal() {
    cuts_.clear();
    narrow_ports_.clear();
    for (Link& link : links_) link.choked = false;
    refresh_links();
  }

  // Breaks every link between two nodes, losing what is on them.
  void reset_links(NodeId first, NodeId second) {
    for (Link& link : links_) {
      if (link.from->self_.node() == first && link.to->self_.node() == second) reset(link);
    }
  }

  void set_wall_skew(NodeId node, Micros skew) {
    for_lanes_of(node, [skew](SimLane& lane) { lane.set_wall_skew(skew); });
  }
  // The same, but from the true time, whatever jumps and suspensions the node has had.
  void set_wall_error(NodeId node, Micros error) {
    for_lanes_of(node,
                 [&](SimLane& lane) { lane.set_wall_skew(error + now_ + lane.head_start_ - lane.now()); });
  }
  // Both of its clocks go ahead at once, which to the node is like a pause.
  void jump_clocks(NodeId node, Micros by) {
    for_lanes_of(node, [by](SimLane& lane) {
      lane.jumped_ += by;
      lane.wake();
    });
  }

 private:
  friend class SimLane;
  static constexpr size_t kOrdinaryMtu = 1500;
  using Link = SimLane::Link;
  using Packet = SimLane::Packet;

  // A lane's turn, a link's arrivals, or else the earliest action.
  struct Event {
    Micros time;
    uint64_t order;
    SimLane* lane;
    Link* link;
    bool operator>(const Event& other) const {
      return std::tie(time, order) > std::tie(other.time, other.order);
    }
  };

  template <typename Visit>
  void for_lanes_of(NodeId node, Visit visit) {
    auto entry = lanes_.lower_bound(Address::of(node));
    for (; entry != lanes_.end() && entry->first.node() == node; ++entry) visit(entry->second);
  }

  void run_next_event() {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    if (event.link != nullptr) {
      carry(*event.link);
    } else if (event.lane == nullptr) {
      actions_.extract(actions_.begin()).mapped()();
    } else if (event.lane->next_turn_ == now_) {
      take_turn(*event.lane);
    }
  }

  void schedule_turn(SimLane& lane, Micros time) {
    time = std::max({time, now_, lane.last_turn_ + turn_time + lane.slowness_});
    if (time >= lane.next_turn_) return;
    lane.next_turn_ = time;
    events_.push({time, ++event_count_, &lane, nullptr});
  }

  void take_turn(SimLane& lane) {
    lane.next_turn_ = kNever;
    if (lane.paused_) return;
    lane.last_turn_ = now_;
    turn_inbox_.swap(lane.inbox_);
    for (Packet& packet : turn_inbox_) {
      trace_hash_ = (trace_hash_ * 1099511628211) ^
                    (now_ + packet.from.bits + lane.self_.bits + packet.kind + packet.body.size());
      for (Actor* actor : lane.actors_) {
        if (packet.link_down) {
          actor->on_link_down(packet.from);
        } else {
          actor->on_message({packet.from, packet.kind, packet.body});
        }
      }
      spare_bodies_.push_back(std::move(packet.body));
    }
    turn_inbox_.clear();
    Micros wake = kNever;
    for (Actor* actor : lane.actors_) wake = std::min(wake, actor->poll());
    schedule_turn(lane, wake == kNever ? kNever : wake - lane.jumped_);
  }

  // Links are made in pairs.
  Link& link_between(SimLane& from, Address to) {
    if (const auto known = from.links_.find(to); known != from.links_.end()) return *known->second;
    SimLane& peer = lane(to);
    refresh(*(peer.links_[from.self_] = &links_.emplace_back(Link{&peer, &from})));
    refresh(*(from.links_[to] = &links_.emplace_back(Link{&from, &peer})));
    return links_.back();
  }
  static Link& reverse_of(const Link& link) { return *link.to->links_.at(link.from->self_); }

  void refresh(Link& link) {
    const std::pair ends{link.from->self_.node(), link.to->self_.node()};
    link.delay = delays_.contains(ends) ? delays_[ends] : default_delay_;
    if (std::exchange(link.blocked, link.choked || cuts_.contains(ends))) schedule_carry(link);
  }
  void refresh_links() {
    for (Link& link : links_) refresh(link);
  }

  void send(SimLane& from, Address to, MessageKind kind, ByteView body) {
    MOEHUB_CHECK(to && body.size() <= kMaxMessageBytes);
    if (on_send) on_send(to, {from.self_, kind, body});
    Packet packet{.from = from.self_, .kind = kind};
    if (!spare_bodies_.empty()) {
      packet.body = std::move(spare_bodies_.back());
      spare_bodies_.pop_back();
    }
    packet.body.assign(body.begin(), body.end());
    if (to.node() == from.self_.node()) {
      arrive(lane(to), std::move(packet));
    } else {
      Link& link = link_between(from, to);
      if (body.size() > kOrdinaryMtu &&
          (narrow_ports_.contains(to.node()) || narrow_ports_.contains(from.self_.node()))) {
        for (Link* way : {&link, &reverse_of(link)}) way->choked = way->blocked = true;
      }
      link.departures += link.blocked || !link.to->actors_.empty();
      enqueue(link, std::move(packet));
    }
  }

  void enqueue(Link& link, Packet packet) {
    packet.sent_at = now_;
    packet.due = now_ + link.delay.least + static_cast<Micros>(random_() % (link.delay.jitter + 1));
    // What one turn sends shares one write.
    if (!link.packets.empty() && link.packets.back().due >= now_ + link.delay.least) {
      packet.due = link.packets.back().due;
    }
    const bool begins_write = link.packets.empty() || link.packets.back().sent_at != now_;
    if (begins_write && link.delay.loss > 0 && random_() % 1'000'000 < link.delay.loss * 1'000'000)
      packet.due += link.delay.resend;
    link.packets.push_back(std::move(packet));
    if (link.packets.size() == 1) schedule_carry(link);
  }

  Micros carry_time(const Link& link) const {
    return link.packets.empty() ? kNever : link.packets.front().due + (link.blocked ? link_timeout : 0);
  }
  void schedule_carry(Link& link) {
    if (link.packets.empty()) return;
    events_.push({std::max(now_, carry_time(link)), ++event_count_, nullptr, &link});
  }

  void carry(Link& link) {
    if (carry_time(link) > now_) return schedule_carry(link);
    if (link.blocked) return reset(link);
    link.transit = now_ - link.packets.front().sent_at;
    while (carry_time(link) <= now_) {
      Packet& packet = link.packets.front();
      if (link.to->actors_.empty() && !packet.link_down) report_broken(reverse_of(link));
      link.departures += !link.to->actors_.empty();
      arrive(*link.to, std::move(packet));
      link.packets.pop_front();
    }
    schedule_carry(link);
  }

  void arrive(SimLane& lane, Packet packet) {
    if (lane.actors_.empty()) return;
    lane.inbox_.push_back(std::move(packet));
    schedule_turn(lane, now_);
  }

  // Tells the link's far end, after what is already on its way.
  void report_broken(Link& link) {
    if (link.packets.empty() || !link.packets.back().link_down) {
      enqueue(link, {.from = link.from->self_, .link_down = true});
    }
  }

  void reset(Link& link) {
    for (Link* way : {&link, &reverse_of(link)}) {
      drop_after(*way, 0);
      arrive(*way->to, {.from = way->from->self_, .link_down = true});
    }
  }

  static void drop_after(Link& link, size_t kept) {
    while (link.packets.size() > kept) link.packets.pop_back();
  }

  std::mt19937_64 random_;
  Micros now_ = kSecond;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::multimap<Micros, std::function<void()>> actions_;
  std::map<Address, SimLane> lanes_;
  std::deque<Link> links_;
  LinkDelay default_delay_;
  std::map<std::pair<NodeId, NodeId>, LinkDelay> delays_;
  std::set<std::pair<NodeId, NodeId>> cuts_;
  std::set<NodeId> narrow_ports_;
  std::vector<Packet> turn_inbox_;
  std::vector<Bytes> spare_bodies_;
};

inline void SimLane::add(Actor& actor) {
  actors_.push_back(&actor);
  wake();
}
inline void SimLane::wake() { network_.schedule_turn(*this, network_.now_); }
inline void SimLane::send_bytes(Address to, MessageKind kind, ByteView body) {
  network_.send(*this, to, kind, body);
}
inline void SimLane::run_on() {
  jumped_ = now() - network_.now_;
  suspended_at_ = kNever;
  paused_ = false;
}
inline Micros SimLane::now() const {
  return std::min(network_.now_, suspended_at_) + jumped_ - std::exchange(backdating_, 0);
}
inline Micros SimLane::wall() const { return SimNetwork::kWallAtStart + now() - head_start_ + wall_skew_; }

// Stands in for the far end of a protocol: keeps every message that its lane receives.
class Mailbox final : public Actor {
 public:
  explicit Mailbox(SimLane& lane) { lane.add(*this); }

  void on_message(const Envelope& envelope) override {
    bodies_[envelope.kind].emplace_back(envelope.body.begin(), envelope.body.end());
  }
  void on_link_down(Address peer) override { broken_links.push_back(peer); }
  Micros poll() override { return kNever; }

  template <typename Message>
  std::vector<Message> all() {
    std::vector<Message> messages;
    for (const Bytes& body : bodies_[Message::kKind]) {
      MOEHUB_CHECK(decode_message(body, messages.emplace_back()));
    }
    return messages;
  }
  template <typename Message>
  size_t count() {
    return bodies_[Message::kKind].size();
  }
  void clear() { bodies_.clear(); }

  std::vector<Address> broken_links;

 private:
  std::map<MessageKind, std::vector<Bytes>> bodies_;
};

}  // namespace moehub
