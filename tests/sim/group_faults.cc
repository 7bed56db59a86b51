// Faults that make streams the guests of another group, and that strike their visits.

#include "base/probe.h"
#include "sim/faults.h"

namespace moehub {

GroupId Faults::any_group() { return dice_.one_in(3) ? dice_.pick(cluster_.neighbours)->group : kHomeGroup; }

// Guests are few and brief, so users and further faults are aimed at the time in which streams move.
void Faults::stir_visits() {
  const Micros span = cluster_.scenario.answer_time();
  const Micros from = dice_.pick({Micros{0}, kSecond / 3, dice_.duration(kMillisecond, 2 * kSecond)});
  const auto soon = [&] { return from + span * dice_.between(0, 1000) / 1000; };
  for (uint32_t users = dice_.between(0, 4); users > 0; --users)
    after(soon(), [this] { clients_.add_user(); });
  while (dice_.one_in(2)) after(soon(), [this] { strike_a_visit(); });
}

void Faults::lose_workers_of_a_group() {
  MOEHUB_PROBE("fault.groups_workers_lost");
  const bool silently = dice_.one_in(2);
  for (SimNode* worker : cluster_.workers_of(any_group())) {
    if (silently) cluster_.note("isolate {}", worker->name);
    silently ? network_.isolate(worker->id) : cluster_.crash(*worker);
    after(dice_.duration(kSecond / 2, 10 * kSecond), [this, worker] { cluster_.start(*worker); });
  }
  if (silently) after(kSecond / 2, [this] { heal_links_later(); });
  stir_visits();
}

void Faults::cut_between_groups() {
  MOEHUB_PROBE("fault.cut_between_groups");
  cut_groups_apart(dice_.between(1, 3));
  heal_links_later();
}

void Faults::cut_groups_apart(uint32_t one_link_in) {
  for (const SimNode& from : cluster_.nodes) {
    for (const SimNode& to : cluster_.nodes) {
      if (!from.is_coordinator || !to.is_coordinator || from.group == to.group || !dice_.one_in(one_link_in))
        continue;
      cluster_.note("cut {} -> {}", from.name, to.name);
      network_.cut_one_way(from.id, to.id);
    }
  }
}

void Faults::strike_a_visit() {
  if (latest_host_ == nullptr) return;
  MOEHUB_PROBE("fault.visit_struck");
  victim_ = dice_.one_in(3) ? dice_.pick(cluster_.coordinators) : latest_host_;
  (this->*dice_.pick({&Faults::crash, &Faults::lose_power, &Faults::pause, &Faults::cut_off,
                      &Faults::reset_links, &Faults::reset_links, &Faults::drain, &Faults::terminate,
                      &Faults::cut_between_groups}))();
  victim_ = nullptr;
}

void Faults::note_host(const Envelope& envelope) {
  if (cluster_.neighbours.empty()) return;
  envelope.handle<TokensMade>([&](const TokensMade& made) {
    SimNode& node = cluster_.node(envelope.from.node());
    for (const TokenMade& token : made.tokens) {
      if (token.id.group() == node.group) continue;
      MOEHUB_PROBE("sim.tokens_made_for_guests");
      latest_host_ = &node;
    }
  });
}

// Each of three sites has a third of every group.
void Faults::lose_site() {
  MOEHUB_PROBE("fault.site_lost");
  const uint32_t site = dice_.between(0, 2);
  std::vector<SimNode*> lost;
  std::vector<NodeId> others{kRemoteFrontNode, kGatewayNode, kApiGatewayNode};
  for (uint32_t index = 0; SimNode & node : cluster_.nodes)
    index++ % 3 == site ? lost.push_back(&node) : others.push_back(node.id);
  for (const SimNode* node : lost) {
    cluster_.note("{} is cut off with its site", node->name);
    for (const NodeId other : others) network_.cut(node->id, other);
  }
  if (dice_.one_in(2)) restart_together(lost);
  heal_links_later();
  stir_visits();
}

void Faults::lose_for_good(const std::vector<SimNode*>& nodes) {
  const uint32_t way = dice_.between(0, 2);
  for (SimNode* node : nodes) {
    cluster_.note("lose {}", node->name);
    way == 0 ? cluster_.crash(*node) : way == 1 ? cluster_.pause(*node) : network_.isolate(node->id);
  }
}

void Faults::lose_a_host_with_siblings() {
  SimNode* host = latest_host_ != nullptr && latest_host_->is_neighbour() ? latest_host_
                                                                          : dice_.pick(cluster_.neighbours);
  if (cluster_.scenario.config.coordinators(host->group).size() > 1) lose_for_good({host});
}

void Faults::hinder_groups() {
  if (cluster_.neighbours.empty()) return;
  if (dice_.one_in(3)) {
    MOEHUB_PROBE("sim.audited_with_groups_apart");
    return cut_groups_apart(1);
  }
  MOEHUB_PROBE("sim.audited_without_own_workers");
  for (SimNode* worker : cluster_.workers_of(kHomeGroup)) cluster_.crash(*worker);
}

}  // namespace moehub
