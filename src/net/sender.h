#pragma once
#include <atomic>
#include <thread>
#include <array>
#include <sys/socket.h>
#include "base/wire.h"
#include "base/parallel.h"
namespace moehub {
struct Sender {
  struct Job { int fd; void* peer; Bytes bytes; ssize_t sent; };
  std::array<Job, 64> jobs; size_t count = 0;
  std::atomic<uint64_t> claims = 0; std::atomic<uint32_t> left = 0, round = 0;
  Sender() { std::thread([this] { pthread_setname_np(pthread_self(), "send"); become_background_thread(0); for (uint32_t r = round;; r = round) { work(); round.wait(r); } }).detach(); }
  int work() { int n=0; for (uint64_t c = claims++; (uint32_t)c < c >> 32; c = claims++, ++n) { Job& j = jobs[(uint32_t)c]; j.sent = ::send(j.fd, j.bytes.data(), j.bytes.size(), MSG_NOSIGNAL); --left; } return n; }
  void start() { left = count; claims = uint64_t{count} << 32; ++round; round.notify_one(); }
  void finish() { work(); while (left) {} }
};
}
