// Nodes that work, but are slow, or slow to reach.

#include "base/probe.h"
#include "sim/faults.h"

namespace moehub {

void Faults::lag_node() {
  MOEHUB_PROBE("fault.lagging_node");
  delay_for_a_while({any_node().id});
}

// In step the others then do without that worker, until its links have long been sound.
void Faults::lose_packets() {
  MOEHUB_PROBE("fault.lossy_links");
  const SimNode& worker = *dice_.pick(cluster_.workers);
  const auto set_loss = [this, &worker](double out, double in) {
    const LinkDelay usual = cluster_.scenario.delay;
    for (const SimNode& other : cluster_.nodes) {
      network_.set_delay(worker.id, other.id, {usual.least, usual.jitter, out});
      network_.set_delay(other.id, worker.id, {usual.least, usual.jitter, in});
    }
  };
  cluster_.note("the links of {} lose packets", worker.name);
  cluster_.slow_peer_delay = std::max(cluster_.slow_peer_delay, 4 * LinkDelay().resend);
  set_loss(dice_.pick({0.0, 0.01, 0.1}), dice_.pick({0.01, 0.1}));
  const Micros time = dice_.duration(2 * kSecond, 10 * kSecond);
  for (uint32_t users = dice_.between(2, 30); users > 0; --users)
    after(time * dice_.between(0, 1000) / 1000, [this] { clients_.add_user(); });
  after(time, [set_loss] { set_loss(0, 0); });
}

void Faults::move_site_away() {
  MOEHUB_PROBE("fault.distant_site");
  std::set<NodeId> far;
  for (const SimNode& node : cluster_.nodes) {
    if (dice_.one_in(2)) far.insert(node.id);
  }
  delay_for_a_while(far);
}

// Hubs take many balancings to rest such a runner, and seconds to try it again, so a crowd may come.
void Faults::slow_cores() {
  MOEHUB_PROBE("fault.slow_cores");
  const SimNode& worker = *dice_.pick(cluster_.workers);
  const Micros slowness = dice_.duration(kMillisecond / 5, 5 * kMillisecond);
  const Micros time = dice_.duration(2 * kSecond, 10 * kSecond);
  cluster_.note("slow each turn of {} by {} us", worker.name, slowness);
  network_.set_slowness(worker.id, slowness);
  for (uint32_t users = dice_.one_in(8) ? 150 : dice_.between(0, 4); users > 0; --users)
    after(time * dice_.between(0, 1000) / 1000, [this] { clients_.add_user(); });
  after(time, [this, &worker] { network_.set_slowness(worker.id, 0); });
}

// Users and further faults come while the nodes find out, and again while they find that it is over.
void Faults::delay_for_a_while(const std::set<NodeId>& far) {
  const auto set_delay = [this, far](Micros lag) {
    const LinkDelay delay{cluster_.scenario.delay.least + lag, cluster_.scenario.delay.jitter};
    std::vector<NodeId> near{kRemoteFrontNode, kGatewayNode, kApiGatewayNode};
    for (const SimNode& node : cluster_.nodes) {
      far.contains(node.id) ? cluster_.note("{} lags by {} us", node.name, lag) : near.push_back(node.id);
    }
    for (const NodeId one : far) {
      for (const NodeId other : near) {
        network_.set_delay(one, other, delay);
        network_.set_delay(other, one, delay);
      }
    }
    const auto soon = [&] { return (kSecond + 4 * lag) * dice_.between(0, 1000) / 1000; };
    for (uint32_t users = dice_.between(0, 4); users > 0; --users)
      after(soon(), [this] { clients_.add_user(); });
    if (dice_.one_in(4)) after(soon(), [this] { inflict_one(); });
  };
  const Micros lag = dice_.duration(5 * kMillisecond, kSecond / 2);
  cluster_.slow_peer_delay = std::max(cluster_.slow_peer_delay, lag);
  set_delay(lag);
  after(dice_.duration(kSecond / 2, 10 * kSecond), [set_delay] { set_delay(0); });
}

}  // namespace moehub
