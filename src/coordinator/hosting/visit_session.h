#pragma once

#include <optional>

#include "coordinator/awake_clock.h"
#include "protocol/visits.h"

namespace moehub {

// One end of a session between a keeper and a host. Nothing is sent again: an end that misses a message ends
// the session, and its streams start again from their saved tokens.
class VisitSession final : private Transport {
 public:
  enum class End : uint8_t { kKeeper, kHost };

  VisitSession(End end, NodeId peer, uint64_t number, const AwakeClock& clock, Transport& lane)
      : end_(end), peer_(Address::of(peer)), number_(number), clock_(clock), lane_(lane) {}

  template <typename Message>
  void tell(const Message& message) {
    send(peer_, message);
  }
  // What a VisitMessage of this session carries. Empty if one before it was lost.
  std::optional<Envelope> unwrap(const VisitMessage& visit) {
    if (visit.sequence != received_) return std::nullopt;
    ++received_;
    heard_at_ = clock_.now();
    return Envelope{peer_, visit.kind, visit.body};
  }
  // Returns when to call it again.
  Micros show_life() {
    if (clock_.now() >= next_sign_at_) send_bytes(peer_, 0, {});
    return next_sign_at_;
  }

  uint64_t number() const { return number_; }
  bool is_answered() const { return received_ > 0; }
  Micros silence() const { return clock_.now() - heard_at_; }

 private:
  static constexpr Micros kSignOfLifeInterval = 40 * kMillisecond;

  Address self() const override { return lane_.self(); }
  void send_bytes(Address to, MessageKind kind, ByteView body) override {
    lane_.send(to, VisitMessage{end_ == End::kHost, number_, sent_++, kind, body});
    next_sign_at_ = clock_.now() + kSignOfLifeInterval;
  }

  const End end_;
  const Address peer_;
  const uint64_t number_;
  const AwakeClock& clock_;
  Transport& lane_;
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
  Micros heard_at_ = clock_.now();
  Micros next_sign_at_ = 0;
};

}  // namespace moehub
