#include "net/peers.h"

#include <algorithm>
#include <cstring>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/probe.h"
#include "base/zones.h"
#include "protocol/gateway.h"

namespace moehub {
namespace {

// Beside the largest message in the queue, so that any one can pass.
constexpr size_t kMaxQueuedBytes = 2 * kMaxMessageBytes;
constexpr size_t kReadBytes = 256 << 10;
constexpr uint32_t kReadsPerTurn = 8;  // so that one flooding peer cannot hold the lane
// Less than this is done before another thread could have joined in.
constexpr size_t kLeastSharedBytes = 16 << 10;
constexpr Micros kFirstBackoff = 2 * kMillisecond;
constexpr Micros kLongestBackoff = 250 * kMillisecond;
constexpr Micros kBackoffWhenRefused = kSecond;
// Crossed dials finish about together. A later one means that the peer has given up on the first link.
constexpr Micros kCrossingTime = 2 * kSecond;
constexpr MessageKind kFirstMessageKind = 0x0100;

uint64_t epoll_key(Address peer, int fd) { return uint64_t{peer.bits} << 32 | static_cast<uint32_t>(fd); }

void append_stamp(Bytes& queue) {
  append_frame_in_place(queue, kStampFrame, [](Bytes& out) { wire::encode(WriteStamp{}, out); });
}

void set_stamp(Bytes& queue, const WriteStamp& stamp) { wire::encode_at(stamp, &queue[kFrameHeaderBytes]); }

}  // namespace

Peers::Peers(Lane lane, Door& door, int epoll, Micros delay)
    : lane_(lane), door_(door), epoll_(epoll), delay_(delay) {}

Peers::Peer& Peers::peer_at(Address address) {
  Peer& peer = peers_[address];
  peer.address = address;
  return peer;
}

void Peers::list(Peer& peer) {
  if (!std::exchange(peer.listed, true)) to_write_.push_back(&peer);
}

void Peers::send(Address to, MessageKind kind, const Transport::AppendBody& append) {
  Peer& peer = peer_at(to);
  list(peer);
  if (peer.overflowed) return;
  if (peer.queue.empty()) {
    peer.largest_queued = 0;
    append_stamp(peer.queue);
  }
  const size_t bytes = append_frame_in_place(peer.queue, kind, append);
  peer.largest_queued = std::max(peer.largest_queued, bytes);
  peer.overflowed = bytes > kMaxFrameBytes || peer.queue.size() > kMaxQueuedBytes + peer.largest_queued;
  messages_sent_.add(1);
}

std::optional<Micros> Peers::round_trip(Address address) const {
  const auto found = peers_.find(address);
  return found == peers_.end() ? std::nullopt : found->second.transits.round_trip();
}

size_t Peers::backlog(Address address) const {
  const auto found = peers_.find(address);
  if (found == peers_.end()) return 0;
  const Peer& peer = found->second;
  return peer.queue.size() + (peer.link ? peer.link->unsent_bytes() : 0);
}

uint64_t Peers::departures(Address address) const {
  const auto found = peers_.find(address);
  return found == peers_.end() ? 0 : found->second.departures;
}

void Peers::hang_up(Address address) {
  const auto found = peers_.find(address);
  if (found == peers_.end()) return;
  drop_links(found->second);
  Bytes().swap(found->second.queue);
}

void Peers::break_links_to(NodeId node) {
  for (auto& [address, peer] : peers_) {
    if (address.node() == node && peer.link) fail(peer);
  }
}

void Peers::flush() {
  if (next_dial_ != kNever && next_dial_ <= clock_.now()) {
    for (Peer* peer : std::exchange(to_dial_, {})) list(*peer);
    next_dial_ = kNever;
  }
  for (Peer* peer : to_write_) {
    peer->listed = false;
    if (peer->overflowed) {
      // Breaking the link tells both sides about the gap.
      MOEHUB_PROBE("net.queue_overflow");
      fail(*peer);
    } else if (!peer->link) {
      dial_when_due(*peer);
    } else if (!peer->blocked) {
      writings_.push_back({peer});
    }
  }
  to_write_.clear();
  write_all();
}

void Peers::dial_when_due(Peer& peer) {
  if (peer.dialling || peer.queue.empty()) return;
  if (peer.dial_at <= clock_.now()) {
    peer.dialling = true;
    door_.dial(lane_, peer.address);
  } else if (std::ranges::find(to_dial_, &peer) == to_dial_.end()) {
    to_dial_.push_back(&peer);
    next_dial_ = std::min(next_dial_, peer.dial_at);
  }
}

void Peers::for_each_link(size_t links, size_t bytes, const std::function<void(size_t)>& task) {
  if (pool_ != nullptr && links > 1 && bytes >= kLeastSharedBytes) return pool_->run(links, task);
  for (size_t index = 0; index < links; ++index) task(index);
}

void Peers::write(Writing& writing) const {
  Peer& peer = *writing.peer;
  if (peer.link->unsent_bytes() == 0 && !peer.queue.empty()) {
    set_stamp(peer.queue, peer.transits.stamp(clock_.now()));
    peer.link->take(peer.queue);
    ++peer.departures;
  }
  writing.written = peer.link->transmit();
}

void Peers::write_all() {
  if (writings_.empty()) return;
  const TimedZone zone(Zone::kSending);
  size_t bytes = 0;
  for (const Writing& writing : writings_)
    bytes += writing.peer->queue.size() + writing.peer->link->unsent_bytes();
  for_each_link(writings_.size(), bytes, [this](size_t index) { write(writings_[index]); });
  for (const auto& [peer, written] : writings_) {
    if (!written) {
      fail(*peer);
      continue;
    }
    writes_.add(*written > 0);
    bytes_sent_.add(*written);
    const bool blocked = peer->link->unsent_bytes() > 0 || !peer->queue.empty();
    if (std::exchange(peer->blocked, blocked) != blocked) watch(*peer, *peer->link, EPOLL_CTL_MOD);
  }
  writings_.clear();
}

void Peers::watch(Peer& peer, const Link& link, int operation) {
  const bool wants_room = peer.blocked && &link == peer.link.get();
  epoll_event event{EPOLLIN | (wants_room ? EPOLLOUT : 0U), {.u64 = epoll_key(peer.address, link.fd())}};
  MOEHUB_CHECK(epoll_ctl(epoll_, operation, link.fd(), &event) == 0);
}

void Peers::adopt(Arrival arrival) {
  Peer& peer = peer_at(arrival.peer);
  const Micros now = clock_.now();
  if (!arrival.link || arrival.link->dialled()) peer.dialling = false;
  if (!arrival.link) {
    if (peer.link) return;
    fail(peer);
    if (arrival.refused) peer.dial_at = now + kBackoffWhenRefused;
    return;
  }

  Link& link = *arrival.link;
  if (peer.link && !peer.crossed && peer.link->dialled() != link.dialled() &&
      peer.boot == arrival.peer_boot && (link.dialled() || now - peer.linked_at < kCrossingTime)) {
    MOEHUB_PROBE("net.crossed_dials");
    peer.crossed = std::move(arrival.link);
  } else {
    if (peer.link) {
      MOEHUB_PROBE("net.link_replaced");
      close_links(peer);
    }
    peer.link = std::move(arrival.link);
    peer.boot = arrival.peer_boot;
    peer.linked_at = now;
    list(peer);
  }
  links_.add(1);
  watch(peer, link, EPOLL_CTL_ADD);
  // Messages may have come in the same read as the hello.
  if (!hold_frames(peer, link, now, now)) fail(peer);
}

void Peers::on_ready(std::span<const epoll_event> events, Micros previous_look) {
  for (const epoll_event& event : events) {
    Peer& peer = peers_.at(Address{static_cast<uint32_t>(event.data.u64 >> 32)});
    for (Link* link : {peer.link.get(), peer.crossed.get()}) {
      if (!link || epoll_key(peer.address, link->fd()) != event.data.u64) continue;
      if (event.events & ~EPOLLOUT) readings_.push_back({&peer, link});
      if (event.events & EPOLLOUT) writings_.push_back({&peer});
    }
  }
  read_all(previous_look);
  std::erase_if(writings_, [](const Writing& writing) { return !writing.peer->link; });
  write_all();
}

void Peers::read(Reading& reading) const {
  thread_local Bytes ciphertext(kReadBytes);
  while (reading.reads < kReadsPerTurn) {
    const Result<Link::Received> received = reading.link->receive(ciphertext);
    if (!received) {
      if (!received.error().message.empty()) spdlog::warn("closed a link: {}", received.error().message);
      reading.is_broken = true;
      return;
    }
    ++reading.reads;
    if (received->bytes == 0) return;
    reading.bytes += received->bytes;
    const Micros age = received->arrived_wall ? clock_.wall() - received->arrived_wall : 0;
    reading.arrived = clock_.now() - std::max<Micros>(age, 0);
    // A short read emptied the socket, so another would only say so.
    if (received->bytes < ciphertext.size()) return;
  }
}

void Peers::read_all(Micros previous_look) {
  if (readings_.empty()) return;
  const TimedZone zone(Zone::kReceiving);
  size_t likely_bytes = 0;
  for (const Reading& reading : readings_) likely_bytes += reading.peer->large_read;
  for_each_link(readings_.size(), likely_bytes, [this](size_t index) { read(readings_[index]); });
  for (const Reading& reading : readings_) {
    Peer& peer = *reading.peer;
    reads_.add(reading.reads);
    bytes_received_.add(reading.bytes);
    peer.large_read = std::max(reading.bytes, peer.large_read - peer.large_read / 8);
    // Its other link has broken, and taken this one along.
    if (!peer.link) continue;
    if (!hold_frames(peer, *reading.link, reading.arrived, previous_look) || reading.is_broken) fail(peer);
  }
  readings_.clear();
}

// The kernel gives one time for a whole read: its last packet's. A busy lane reads several writes at once, so
// the earlier ones are dated by how long before the last one they were sent.
bool Peers::hold_frames(Peer& peer, Link& link, Micros arrived, Micros previous_look) {
  std::optional<WriteStamp> stamp;
  while (std::optional<Frame> frame = link.next_frame()) {
    const bool is_message = frame->kind >= kFirstMessageKind;
    if (is_message ? link.from_gateway() && !gateway_may_send(frame->kind)
                   : frame->kind != kStampFrame || !wire::decode(frame->body, stamp.emplace())) {
      batch_.clear();
      return false;
    }
    if (is_message) batch_.push_back({std::move(*frame), stamp ? stamp->sent : 0});
  }
  Micros held_up = 0;  // on the wire, beyond the last write's time there
  for (auto& [frame, own_stamp] : batch_) {
    const uint32_t earlier_by = own_stamp ? stamp->sent - own_stamp : 0;
    const Micros own_arrival = std::max(arrived - earlier_by, std::min(arrived, previous_look));
    held_up = std::max(held_up, own_arrival - (arrived - earlier_by));
    peer.last_due = std::max(peer.last_due, own_arrival + delay_);
    arrived_.hold(peer.last_due, peer.address, std::move(frame));
  }
  if (stamp) peer.transits.note(*stamp, arrived + held_up + delay_);
  batch_.clear();
  return !link.frame_too_large();
}

void Peers::drop_links(Peer& peer) {
  links_.add(-(peer.link != nullptr) - (peer.crossed != nullptr));
  peer.link.reset();
  peer.crossed.reset();
  peer.blocked = false;
  peer.transits = {};
}

void Peers::close_links(Peer& peer) {
  drop_links(peer);
  // News of a break travels like a message, and never overtakes one.
  peer.last_due = std::max(peer.last_due, clock_.now() + delay_);
  arrived_.hold_link_down(peer.last_due, peer.address);
}

void Peers::fail(Peer& peer) {
  const Micros now = clock_.now();
  const bool had_lasted = peer.link && now - peer.linked_at > kLongestBackoff;
  peer.backoff = had_lasted ? 0 : std::clamp(2 * peer.backoff, kFirstBackoff, kLongestBackoff);
  peer.dial_at = now + peer.backoff;
  close_links(peer);
  Bytes().swap(peer.queue);
  peer.overflowed = false;
}

void Peers::drop_buffers() {
  for (auto& [address, peer] : peers_) {
    peer.queue.shrink_to_fit();
    for (Link* link : {peer.link.get(), peer.crossed.get()}) {
      if (link) link->drop_buffers();
    }
  }
}

void Peers::add_traffic(Traffic& total) const {
  total.bytes_sent += bytes_sent_.get();
  total.bytes_received += bytes_received_.get();
  total.messages_sent += messages_sent_.get();
  total.writes += writes_.get();
  total.reads += reads_.get();
  total.links += links_.get();
}

}  // namespace moehub
