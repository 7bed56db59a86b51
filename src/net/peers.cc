#include "net/peers.h"

#include <algorithm>
#include <cstring>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/probe.h"
#include "protocol/gateway.h"

namespace moehub {
namespace {

// Beside the largest message in the queue, so that any one can pass.
constexpr size_t kMaxQueuedBytes = 2 * kMaxMessageBytes;
constexpr size_t kReadBytes = 256 << 10;
constexpr int kReadsPerTurn = 8;  // so that one flooding peer cannot hold the lane
constexpr Micros kFirstBackoff = 2 * kMillisecond;
constexpr Micros kLongestBackoff = 250 * kMillisecond;
constexpr Micros kBackoffWhenRefused = kSecond;
// Crossed dials finish about together. A later one means that the peer has given up on the first link.
constexpr Micros kCrossingTime = 2 * kSecond;
constexpr MessageKind kFirstMessageKind = 0x0100;

uint64_t epoll_key(Address peer, int fd) { return uint64_t{peer.bits} << 32 | static_cast<uint32_t>(fd); }

}  // namespace

Peers::Peers(Lane lane, Door& door, int epoll, Micros delay)
    : lane_(lane), door_(door), epoll_(epoll), delay_(delay), scratch_(kReadBytes) {}

Peers::Peer& Peers::peer_at(Address address) {
  Peer& peer = peers_[address];
  peer.address = address;
  return peer;
}

void Peers::list(Peer& peer) {
  if (!std::exchange(peer.listed, true)) to_write_.push_back(&peer);
}

void Peers::send(Address to, MessageKind kind, ByteView body) {
  Peer& peer = peer_at(to);
  list(peer);
  peer.largest_queued = std::max(peer.queue.empty() ? 0 : peer.largest_queued, body.size());
  peer.overflowed |=
      body.size() > kMaxFrameBytes || peer.queue.size() + body.size() > kMaxQueuedBytes + peer.largest_queued;
  if (peer.overflowed) return;
  if (delay_ > 0 && peer.queue.empty()) append_frame(peer.queue, kStampFrame, std::array<uint8_t, 4>{});
  append_frame(peer.queue, kind, body);
  messages_sent_.add(1);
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
      write(*peer);
    }
  }
  to_write_.clear();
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

void Peers::write(Peer& peer) {
  Link& link = *peer.link;
  if (link.unsent_bytes() == 0 && !peer.queue.empty()) {
    if (delay_ > 0) {
      const auto stamp = static_cast<uint32_t>(clock_.now());
      std::memcpy(&peer.queue[kFrameHeaderBytes], &stamp, sizeof stamp);
    }
    link.encrypt(peer.queue);
    ++peer.departures;
    recycle(peer.queue);
  }
  if (link.unsent_bytes() > 0) {
    const Result<size_t> written = link.transmit();
    if (!written) return fail(peer);
    writes_.add(1);
    bytes_sent_.add(*written);
  }
  const bool blocked = link.unsent_bytes() > 0 || !peer.queue.empty();
  if (std::exchange(peer.blocked, blocked) != blocked) watch(peer, link, EPOLL_CTL_MOD);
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

void Peers::on_ready(const epoll_event& event, Micros previous_look) {
  Peer& peer = peers_.at(Address{static_cast<uint32_t>(event.data.u64 >> 32)});
  for (Link* link : {peer.link.get(), peer.crossed.get()}) {
    if (!link || epoll_key(peer.address, link->fd()) != event.data.u64) continue;
    if ((event.events & ~EPOLLOUT) && !read(peer, *link, previous_look)) return fail(peer);
    if (event.events & EPOLLOUT) write(peer);
    return;
  }
}

bool Peers::read(Peer& peer, Link& link, Micros previous_look) {
  for (int round = 0; round < kReadsPerTurn; ++round) {
    const Result<Link::Received> received = link.receive(scratch_);
    if (!received) {
      if (!received.error().message.empty()) spdlog::warn("closed a link: {}", received.error().message);
      return false;
    }
    reads_.add(1);
    bytes_received_.add(received->bytes);
    Micros arrived = 0;
    if (delay_ > 0) {
      const Micros age = received->arrived_wall ? clock_.wall() - received->arrived_wall : 0;
      arrived = clock_.now() - std::max<Micros>(age, 0);
    }
    if (!hold_frames(peer, link, arrived, previous_look)) return false;
    // A short read emptied the socket, so another would only say so.
    if (received->bytes < scratch_.size()) break;
  }
  return true;
}

// The kernel gives one time for a whole read: its last packet's. A busy lane reads several writes at once, so
// the earlier ones are dated by how long before the last one they were sent.
bool Peers::hold_frames(Peer& peer, Link& link, Micros arrived, Micros previous_look) {
  batch_.clear();
  std::optional<uint32_t> stamp;
  while (const std::optional<Frame> frame = link.next_frame()) {
    if (frame->kind >= kFirstMessageKind) {
      if (link.from_gateway() && !gateway_may_send(frame->kind)) return false;
      batch_.push_back({*frame, stamp.value_or(0)});
    } else if (frame->kind != kStampFrame || !wire::decode(frame->body, stamp.emplace())) {
      return false;
    }
  }
  for (const auto& [frame, own_stamp] : batch_) {
    const uint32_t earlier_by = own_stamp ? *stamp - own_stamp : 0;
    const Micros own_arrival = std::max(arrived - earlier_by, std::min(arrived, previous_look));
    peer.last_due = std::max(peer.last_due, own_arrival + delay_);
    arrived_.hold(peer.last_due, {peer.address, frame.kind, frame.body});
  }
  return !link.frame_too_large();
}

void Peers::drop_links(Peer& peer) {
  links_.add(-(peer.link != nullptr) - (peer.crossed != nullptr));
  peer.link.reset();
  peer.crossed.reset();
  peer.blocked = false;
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
  arrived_.drop_buffers();
  for (auto& [address, peer] : peers_) {
    peer.queue.shrink_to_fit();
    for (Link* link : {peer.link.get(), peer.crossed.get()}) {
      if (link) link->drop_buffer();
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
