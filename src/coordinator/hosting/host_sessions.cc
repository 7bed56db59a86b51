#include "coordinator/hosting/host_sessions.h"

#include "base/probe.h"

namespace moehub {
namespace {

// Leaving a host in error costs little, since the next in its group finds the caches.
constexpr Micros kLeastPatience = 200 * kMillisecond;
// No stream waits for a doubted host, so a distant one has time to show how far it is.
constexpr Micros kPatienceWhileDoubted = 3 * kSecond;
constexpr Micros kReopenAfter = 100 * kMillisecond;
constexpr Micros kIdleLife = 2 * kSecond;

}  // namespace

VisitSession& HostSessions::with(NodeId node) {
  Host& host = hosts_.try_emplace(node, Host{.needed_at = clock_.now()}).first->second;
  if (!host.session) {
    host.session.emplace(VisitSession::End::kKeeper, node, ++last_number_, clock_, transport_);
    // Ahead of any long prompt, so that the host answers at once.
    host.session->show_life();
  }
  return *host.session;
}

void HostSessions::keep(const std::function<bool(NodeId)>& is_needed) {
  const Micros now = clock_.now();
  for (auto& [node, host] : hosts_) {
    if (is_needed(node)) host.needed_at = now;
  }
  std::erase_if(hosts_, [now](const auto& entry) { return now - entry.second.needed_at >= kIdleLife; });
}

std::optional<Envelope> HostSessions::on_message(const Envelope& envelope) {
  const NodeId from = envelope.from.node();
  const auto found = hosts_.find(from);
  if (found == hosts_.end()) return std::nullopt;
  Host& host = found->second;
  if (!host.session) return std::nullopt;
  VisitSession& session = *host.session;
  if (SessionOver over; envelope.read(over) && over.session == session.number()) {
    end(from);
    return std::nullopt;
  }
  VisitMessage visit;
  if (!envelope.read(visit) || !visit.from_host || visit.session != session.number()) return std::nullopt;
  if (!session.is_answered()) host.greeting_took = session.silence();
  host.is_doubted = false;
  const std::optional<Envelope> carried = session.unwrap(visit);
  if (!carried) end(from);
  return carried;
}

void HostSessions::end(NodeId node) {
  const auto found = hosts_.find(node);
  if (found == hosts_.end() || !found->second.session) return;
  Host& host = found->second;
  host.session.reset();
  host.reopen_at = clock_.now() + kReopenAfter;
  if (!std::exchange(host.is_doubted, true)) MOEHUB_PROBE("guests.host_lost");
  on_ended_(node);
}

// Signs of life come unasked, so distance delays only the first. But far links also vary more.
Micros HostSessions::patience_with(const Host& host) const {
  return host.is_doubted ? kPatienceWhileDoubted
                         : kLeastPatience + std::min(host.greeting_took, kLeastPatience);
}

Micros HostSessions::poll() {
  Micros next = kNever;
  for (auto& [node, host] : hosts_) {
    if (host.session && host.session->silence() > patience_with(host)) end(node);
    next = std::min(next, clock_.now() < host.reopen_at ? host.reopen_at : with(node).show_life());
  }
  return next;
}

}  // namespace moehub
