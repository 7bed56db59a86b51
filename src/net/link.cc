#include "net/link.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "base/sockets.h"

namespace moehub {
namespace {

// Data unacknowledged for this long breaks the link. Left alone, TCP would back off for minutes, and a healed
// partition would stay unused for as long. A paused process's kernel still acknowledges, until its socket is
// full.
constexpr int kUnacknowledgedLimitMs = 3000;
// The peer decrypts one piece of a large write while the next is encrypted.
constexpr size_t kPieceBytes = 128 << 10;

Micros arrival_of(msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (!header || header->cmsg_type != SCM_TIMESTAMPNS) return 0;
  timespec time{};
  std::memcpy(&time, CMSG_DATA(header), sizeof time);
  return time.tv_sec * kSecond + time.tv_nsec / 1000;
}

}  // namespace

Link::Link(Descriptor socket, const TlsContext& tls, TlsSession::Role role)
    : socket_(std::move(socket)), role_(role), tls_(tls, role, outgoing_) {
  fcntl(fd(), F_SETFL, O_NONBLOCK);
  tune_for_latency(fd());
  set_socket_option(fd(), IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedLimitMs);
  probe_while_idle(fd(), {.after_s = 10, .every_s = 2});
  set_socket_option(fd(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
}

Result<Link::Received> Link::receive(std::span<uint8_t> scratch) {
  iovec space{scratch.data(), scratch.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(timespec))];
  msghdr message{
      .msg_iov = &space, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  const ssize_t count = recvmsg(fd(), &message, 0);
  if (count < 0 && errno == EAGAIN) return Received{};
  if (count <= 0) return fail("");
  return tls_.decrypt(scratch.first(count), frames_).map([&] {
    return Received{static_cast<size_t>(count), arrival_of(message)};
  });
}

void Link::drop_buffers() {
  frames_.drop_buffer();
  tls_.drop_buffer();
  plain_.shrink_to_fit();
  outgoing_.shrink_to_fit();
}

void Link::encrypt_piece() {
  const size_t bytes = std::min(kPieceBytes, plain_.size() - encrypted_);
  tls_.encrypt(ByteView(plain_).subspan(encrypted_, bytes));
  encrypted_ += bytes;
  if (encrypted_ < plain_.size()) return;
  recycle(plain_);
  encrypted_ = 0;
}

Result<size_t> Link::transmit() {
  size_t total = 0;
  while (unsent_bytes() > 0) {
    if (outgoing_.empty()) encrypt_piece();
    const ssize_t count = send(fd(), outgoing_.data() + sent_, outgoing_.size() - sent_, MSG_NOSIGNAL);
    if (count < 0) return errno == EAGAIN ? Result<size_t>(total) : fail("");
    total += count;
    sent_ += count;
    if (sent_ < outgoing_.size()) break;
    outgoing_.clear();
    sent_ = 0;
  }
  return total;
}

}  // namespace moehub
