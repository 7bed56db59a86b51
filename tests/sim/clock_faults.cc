// Clocks that stand still or jump. Together with the skewed ones, they are at most a minority of the
// coordinators'.

#include "base/probe.h"
#include "sim/faults.h"

namespace moehub {
namespace {

// Past any erasure of a stream with a short life.
constexpr Micros kLongSuspension = 120 * kSecond;

const Replica& replica_of(const SimNode& node) {
  return node.process->control->coordinator().streams().replica();
}

void check_time_is_not_behind(SimCluster& cluster, const SimNode& node) {
  if (!node.process || replica_of(node).health().time_unknown) return;
  const Micros behind = SimNetwork::kWallAtStart + cluster.network.now() - replica_of(node).wall();
  if (behind > 2 * cluster.scenario.config.settings.max_clock_skew + time_error(cluster))
    cluster.violation(fmt::format("saved: {} would date an ending {} us early", node.name, behind));
}

}  // namespace

void Faults::suspend_machine() {
  SimNode& node = any_node();
  suspend_for(node, dice_.duration(kSecond / 5, kLongSuspension));
}

// The one that restarts has a right clock, and only the suspended one to ask.
void Faults::restart_beside_a_waking_peer() {
  if (cluster_.minority() == 0) return pause();
  MOEHUB_PROBE("fault.restart_beside_a_waking_peer");
  const std::vector<SimNode*> order = shuffled_coordinators();
  const Micros time = dice_.duration(kLongSuspension / 4, kLongSuspension);
  suspend_for(*order.front(), time);
  after(time - kMillisecond, [this, order] {
    for (size_t index = 1; index < order.size(); ++index) {
      if (index > cluster_.minority()) {
        crash_for_a_while(*order[index]);
      } else {
        cluster_.crash(*order[index]);
        cluster_.start(*order[index]);
      }
    }
  });
}

void Faults::suspend_for(SimNode& node, Micros time) {
  if (node.is_neighbour() || (node.is_coordinator && !count_as_far_off(node))) return pause();
  MOEHUB_PROBE("fault.suspension");
  cluster_.suspend(node);
  busy_until_ = std::max(busy_until_, network_.now() + time + 5 * kSecond);
  const bool unaware = node.is_coordinator && dice_.one_in(2);
  if (unaware) {
    keep_peers_from(node, time);
  } else if (!dice_.one_in(3)) {
    network_.isolate(node.id);
  }
  after(time, [=, this, &node] {
    cluster_.resume(node);
    // As a kernel does. A hypervisor may leave it behind.
    if (dice_.one_in(2)) {
      set_clock(node, 0);
      for (Micros delay = 0; node.is_coordinator && delay < kSecond / 5; delay += 10 * kMillisecond)
        after(delay, [this, &node] { check_time_is_not_behind(cluster_, node); });
    }
    if (!unaware) network_.heal();
    for (uint32_t users = dice_.between(0, 4); users > 0; --users)
      after(dice_.duration(kMillisecond, 4 * kSecond), [this] { clients_.add_user(); });
    after(dice_.duration(kSecond / 10, 30 * kSecond), [this, &node] {
      const bool was_disputed = node.is_coordinator && node.process && replica_of(node).health().time_unknown;
      set_clock(node, 0);
      // That voids its peers' readings until their next heartbeats. Few answers end in so short a time.
      for (Micros delay = 0; was_disputed && delay < kSecond / 5; delay += 10 * kMillisecond)
        after(delay, [this, &node] { check_time_is_not_behind(cluster_, node); });
    });
  });
}

// Its API lane goes on with whatever it holds, perhaps after the erasures that were meant for that have
// lapsed.
void Faults::suspend_gateway() {
  MOEHUB_PROBE("fault.gateway_suspended");
  cluster_.note("suspend the gateway");
  cluster_.api_gateway_frozen_until = kNever;
  network_.suspend(kApiGatewayNode);
  const Micros time = dice_.duration(kSecond / 5, kLongSuspension);
  busy_until_ = std::max(busy_until_, network_.now() + time + 5 * kSecond);
  after(time, [this] { thaw_gateway(); });
}

// It wakes among its workers, and finds only a little later that its links to its peers are broken.
void Faults::keep_peers_from(const SimNode& node, Micros wakes_in) {
  network_.link_timeout = wakes_in + kSecond;
  for (const SimNode* peer : cluster_.coordinators) {
    if (peer != &node) network_.cut(node.id, peer->id);
  }
  network_.after(wakes_in + dice_.duration(kSecond / 20, kSecond / 2), [this, &node] {
    network_.link_timeout = cluster_.scenario.link_timeout;
    if (healed_) return;
    for (const SimNode* peer : cluster_.coordinators) network_.reset_links(node.id, peer->id);
    network_.heal();
  });
}

void Faults::jump_clock() { jump_for_a_while(any_node(), dice_.duration(kSecond / 10, kLargeSkew)); }

void Faults::jump_for_a_while(SimNode& node, Micros by) {
  if (node.is_coordinator) {
    if (node.is_neighbour() || !count_as_far_off(node)) return;
    std::erase(far_off_, &node);
    jumped_.insert(node.id);
    cluster_.unnoticed_shifts += std::min(by, kSecond);
  }
  MOEHUB_PROBE("fault.monotonic_jump");
  const bool wall_too = dice_.one_in(2);
  cluster_.note("jump {} of {} by {} us", wall_too ? "both clocks" : "the monotonic clock", node.name, by);
  network_.jump_clocks(node.id, by);
  if (!wall_too) network_.set_wall_error(node.id, 0);
  undo_later([this, &node] { set_clock(node, 0); });
}

// A bare majority saves a stream. Then a minority is left alone: one has jumped, and the rest start as fast.
void Faults::leave_wrong_clocks_alone() {
  if (cluster_.minority() == 0) return skew_clock();
  MOEHUB_PROBE("fault.wrong_clocks_alone");
  const std::vector<SimNode*> order = shuffled_coordinators();
  const size_t minority = cluster_.minority();
  for (size_t index = minority + 1; index < order.size(); ++index) cluster_.crash(*order[index]);
  clients_.add_user();
  const Micros time = kSecond + cluster_.scenario.answer_time();
  busy_until_ = std::max(busy_until_, network_.now() + time + 5 * kSecond);
  after(time, [=, this] {
    for (size_t index = 1; index < order.size(); ++index) cluster_.crash(*order[index]);
    jump_for_a_while(*order.front(), kLargeSkew);
    for (size_t index = 1; index < minority; ++index) {
      set_clock(*order[index], kLargeSkew);
      cluster_.start(*order[index]);
    }
  });
  after(time + 4 * kSecond, [=, this] {
    clients_.maybe_drill(1);
    for (SimNode* node : order) cluster_.start(*node);
    for (SimNode* node : order) undo_later([this, node] { set_clock(*node, 0); });
  });
}

std::vector<SimNode*> Faults::shuffled_coordinators() {
  std::vector<SimNode*> order = cluster_.coordinators;
  std::ranges::rotate(order, std::ranges::find(order, &any_coordinator()));
  if (order.size() > 2 && dice_.one_in(2)) std::reverse(order.begin() + 1, order.end());
  return order;
}

bool Faults::count_as_far_off(SimNode& node) {
  if (jumped_.contains(node.id)) return true;
  if (jumped_.size() == cluster_.minority()) return false;
  std::erase(far_off_, &node);
  if (jumped_.size() + far_off_.size() == cluster_.minority()) set_clock(*far_off_.front(), 0);
  far_off_.push_back(&node);
  return true;
}

void Faults::set_clock(SimNode& node, Micros skew) {
  std::erase(far_off_, &node);
  if (std::abs(skew) > kSmallSkew && !count_as_far_off(node)) return;
  if (network_.is_suspended(node.id)) cluster_.resume(node);
  cluster_.note("skew the clock of {} by {} us", node.name, skew);
  network_.set_wall_error(node.id, skew);
}

}  // namespace moehub
