#include "api/revocations.h"

#include "protocol/groups.h"
#include "protocol/membership.h"
#include "protocol/revocations.h"

namespace moehub {
namespace {

constexpr Micros kRound = 500 * kMillisecond;

}  // namespace

void Revocations::set_own(ShortHashes hashes) {
  const std::lock_guard lock(mutex_);
  own_ = std::move(hashes);
}

ShortHashes Revocations::own() const {
  const std::lock_guard lock(mutex_);
  return own_;
}

void Revocations::hear(NodeId from, ShortHashes hashes) {
  const std::lock_guard lock(mutex_);
  ShortHashes& known = heard_[from];
  has_news_ |= known != hashes;
  known = std::move(hashes);
}

std::optional<ShortHashes> Revocations::take_news() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_news_, false)) return std::nullopt;
  ShortHashes all;
  for (const auto& [node, hashes] : heard_) all.insert(hashes.begin(), hashes.end());
  return all;
}

void RevocationExchange::on_message(const Envelope& envelope) {
  const NodeId from = envelope.from.node();
  if (from == transport_.self().node()) return;
  if (envelope.kind == RollCall::kKind || envelope.kind == AskForNews::kKind) return tell(from);
  envelope.handle<Gossip>([&](const Gossip& gossip) {
    if (gossip.wants_answer) tell(from);
  });
  envelope.handle<RevokedKeys>([&](const RevokedKeys& revoked) {
    revocations_.hear(from, {revoked.hashes.begin(), revoked.hashes.end()});
  });
}

void RevocationExchange::tell(NodeId node) {
  if (const Micros now = clock_.now(); now >= next_round_) {
    next_round_ = now + kRound;
    told_.clear();
  }
  if (!told_.insert(node).second) return;
  const ShortHashes own = revocations_.own();
  transport_.send(Address::of(node), RevokedKeys{{own.begin(), own.end()}});
}

}  // namespace moehub
